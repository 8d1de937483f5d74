# Lookups of missing keys failed a client's other reads

A model found it, by an independent test of the Java client. While no replica had a range of keys, 1,000 refused lookups per second made balance reads on the same transport fail at their deadline.

The client took those refusals for an outage, and sent only probes. They now carry the failure detail of a closed shard, so their retries wait in a separate queue.
So do the refusals during the scan of the keys of 0.4.0, after an unreconciled loss, and for a record that the node has yet to fetch; these three have no test of their own. No format changes.

`MissingKeyRefusalScenarioTest` fails without the fix. On processes: `tools/reproductions/run missing-key-lookups-starve-client-reads`.

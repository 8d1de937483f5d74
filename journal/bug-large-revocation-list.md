# Open: a large revocation list stalls writes

A model found this in an independent test of access control.
With 250,000 entries, writes stopped for 2.4 and 4.1 s after the installation, and once for 14.7 s after a kill on a busy machine.

A node copied its whole set for each 256 received entries; it now adds them at once. Each new peer connection still sends the whole set first. Not tried yet: exchange a digest before the entries.

Expected failure: `large-crl-stalls-cluster`.

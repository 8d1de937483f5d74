# A padded upper-case key of 1e01aa45 was refused once `--abandon-before` had restored it

A model found this in an independent test of the [fix for padded counters](bug-ambiguous-key-identity.md), which caused it. The caller used one spelling, and got `INVALID_REQUEST` for its retry, Resolve and lookup.

Format 3 logged every ULID in lower case. The verdict that was restored from such a record took that for the key's spelling. A record does not show its format, so one in lower case now restores
a verdict that accepts any spelling, as every other ULID does. Its marker is also the mask of 16 upper-case letters. Those two kinds of key therefore merge by letter case, which is the rule for ULIDs.

`KeyRestorationScenarioTest.paddedKeyThatFormat3LoggedInLowerCaseKeepsItsVerdict` fails without the fix. On processes: `tools/reproductions/run restored-padded-key-refuses-own-spelling`.

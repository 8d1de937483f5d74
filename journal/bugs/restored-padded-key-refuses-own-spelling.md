# A padded upper-case key of 1e01aa45 was refused once `--abandon-before` had restored it

A model found this in an independent test of the [fix for padded counters](ambiguous-key-identity.md), which caused it. The caller used one spelling, and got `INVALID_REQUEST` for its retry, Resolve and lookup.

Format 3 logged every ULID in lower case. The verdict that was restored from such a record took that for the key's spelling. A record from before format 4 in lower case now restores
a verdict that accepts any spelling, as it did then. Its marker is also the mask of 16 upper-case letters, so that one key merges by letter case too. A first fix did this for the records of every format;
a second model showed that it merged the spellings of new keys.

`KeyRestorationScenarioTest.paddedKeyThatFormat3LoggedInLowerCaseKeepsItsVerdict` fails without the fix, and `paddedKeyOfFormat4KeepsItsSpelling` covers the second case. On processes: `tools/reproductions/run restored-padded-key-refuses-own-spelling restored-padded-key-merges-other-spelling`.

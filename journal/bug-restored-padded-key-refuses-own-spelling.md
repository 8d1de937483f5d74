# Open: a padded upper-case key of 1e01aa45 is refused once `--abandon-before` has restored it

A model found this in an independent test of related fixes. Format 3 logged it in lower case, which `PayloadHash` takes for its spelling.

Expected failure: `restored-padded-key-refuses-own-spelling`.

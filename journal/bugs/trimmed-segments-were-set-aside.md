# Trimmed segments were set aside, and kept a disk full

A model found this in an independent test of the files that are set aside, which caused it. No release had it.
A full node with a damaged snapshot renamed 169 MB of trimmed segments instead of deleting them. It needed their space to become complete, and deleted them only once it was.

Unverified segments are now deleted if the trim is of their own generation. Those of an earlier one may hold other records, and are still set aside.
This changes no format.

Test: `PreservedFilesTest.trimDeletesUnverifiedSegmentsOfItsOwnGenerationOnly`. Script: `set-aside-files-keep-disk-full`.

# Deleting a replica during a key transfer ended the node

A model found it with the simulator, in seed 232 at cd443da5. A node ended with `NoSuchFileException` for a `keydraft` file.

The segment writer deleted all files of a replica, while the last step of a run still waited for the snapshot writer, which then could not rename its draft. The deletion now leaves a draft to its
cancelled job. A run that such a job still completes is deleted too. It costs nothing.

`KeyDraftDeletionTest` fails without the fix.

# A directory in a lower overlay layer served once

Found by a model, in an independent test of operators' tools: `overlay-restart-counts-as-copy`. The first start was trusted, and the second counted as a copy.

The node recorded the marker's inode before the first rename copied it up. It now opens the marker for writing first. That alone would trust every container
of an image, each of which starts from the same old state. So `server` also copies the marker up before it checks the directory, and the first start counts as a copy.

A directory that was formatted into an image now needs its peers or `confirm-copy`. Test: `MountedDirectoryTest`.

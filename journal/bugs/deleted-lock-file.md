# A second server changed a running node's directory

Found by a model, in an independent test. After `rm lock`, a second `server` recorded its boot before its bind failed, which ended the running node.
The lock belonged to the deleted file. A process now also takes `flock` on the directory itself.

The same report had `init` end with a stack trace when the temporary directory was mounted `noexec`. It now names the cause and the option.
Test of both: `MountedDirectoryTest`, which needs the right to mount.

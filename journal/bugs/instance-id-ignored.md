# Commands ignored `--instance-id`

A model found this, by an independent test of recoveries. `unsafe-recover --dir DIR --instance-id OTHER` recovered the wrong cluster, and discarded an acknowledged deposit.

Only the client's transport checked the option. `status`, `unsafe-recover` and `confirm-copy` use none on a local cluster or on data directories, and `bench` builds
its own. They now compare it with every status report or directory, and `bench` connects once with it first.

`WrongClusterTest` and `tools/reproductions/run local-recovery-ignores-instance-id` show it.

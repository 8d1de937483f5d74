# Partly open: `unsafe-recover` did not return if every copy lacked keys

A model saw it once, in an independent test of the operator's procedures. The generation had started, but the command waited, by default for 30 minutes, until every running replica voted.
A learner that lacks keys cannot vote, and the command made that exception only for missing records. It now makes it for keys too, so it may return while a leader still fetches keys.

`confirm-copy` still cannot finish in that state, since it starts no generation without a majority of voters, and `--abandon-before` is refused until one has started.
Its progress line now names the missing keys and `unsafe-recover`, after which they can be abandoned. Expected failure: `keyless-copies-block-confirm-copy`.

One attempt failed: `GenerationStarter` did not wait for the learners if the leader lacked keys. `confirm-copy` then returned 0, but status showed one voter and one learner, so the shard had opened without
the redundancy that this command promises. A fix must promote a learner that lacks only what its leader lacks, and followers report only whether they are complete. That was not built.

`IncompleteCopyCommandsTest` fails without the fix.

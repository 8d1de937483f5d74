# Partly open: after a recovery, a delayed trim deleted new records, and a delayed checkpoint change undid a later one

A model found this in an independent test of the clients. A caller read its condition, the shard was restored from an earlier copy, and a copy of the request arrived afterwards.
The trim deleted 50 records that were acknowledged after the recovery. The deletion removed a checkpoint that was saved after it.

Offsets and log indexes repeat after a loss of history, and neither condition named a generation.

- A checkpoint's `readIndex` now has the generation in its high bits, as terms and metadata versions do. Callers pass it on unchanged, so they need no change.
- `Trim` and `ResumeMessages` carry the generation of their read, and the leader refuses an offset beyond the surviving records with `HISTORY_LOST`. The Java client and the command line send it.
  An HTTP caller adds `generation`. The log's format is the same.

Changes of nodes and settings have a version that includes the generation, and an abandonment of keys names its own.

Both tests of the lost history in `ReaderGenerationTest` failed without the fix. `delayed-trim-deletes-records-after-recovery` shows it too, also with `--checkpoint`.

## Open

An HTTP trim without `generation` still deletes the new records, which `--without-generation` shows. Its `trimLimit` is an offset that the caller computes, so it cannot carry the generation.
The delayed request has the same bytes as one whose caller has just read the same limit from the recovered shard, and that one must succeed.

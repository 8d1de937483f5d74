# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
[docs/](../docs) describes today's. [bugs/](bugs/README.md) has one entry for each bug that broke a promise, and [experiments/](../experiments/README.md) has the rejected designs.

## Requests, sessions and idempotency keys

- [Why settling a request takes two fences](term-fence-and-sessions.md)
- [Idempotency keys and their index](idempotency-keys.md)
- [Spellings of an idempotency key](key-spellings.md)
- [A keyed append names its sender](keyed-sender.md)
- [Batches of keyed appends](keyed-batches.md)
- [What a keyed transfer allocates](keyed-allocation.md)
- [The capacity with keys and with sessions](keyed-capacity.md)
- [A stronger compression of entries](record-differences.md)
- [Keys that expire by `createdAtMillis`](key-times.md)
- [What the key index costs per key](key-index-cost.md)
- [Fewer bytes per key](key-writes.md)
- [What apply costs per transfer](apply-cost.md)
- [Delayed changes without a request ID](delayed-changes.md)
- [A read without a generation](reader-generations.md)
- [Tables for balances and sessions](state-tables.md)
- [Keeping replicated state within the heap](state-limit.md)

## Replication and failover

- [Bundles and the log cache](bundles.md)
- [Followers apply off the commit path](follower-apply.md)
- [Confirmation with fewer hops and rows](cheap-confirmation.md)
- [Followers learn of a commit from each other](delegated-commit.md)
- [Fewer, larger entries on a busy shard](paced-entries.md)
- [The copies of an entry](entry-copies.md)
- [The longest wait when a node fails](failover.md)
- [One health value](health.md)
- [Slow, cold and silent nodes](slow-nodes.md)
- [Leaders follow the backlog](leaders-follow-backlog.md)
- [Leaders in a preferred zone](preferred-leader-zone.md)
- [The loss and the return of a region](region-loss-and-return.md)
- [Write availability under overlapping faults](write-availability.md)
- [Acknowledgements of an earlier boot](stale-acknowledgements.md)
- [Counting time constants](time-constants.md)
- [Removing voters](removing-voters.md)
- [Deciding from status](safe-to-stop.md)
- [Divergence and clocks: the majority decides](divergence-and-clocks.md)
- [Containing a diverged leader](containing-divergence.md)

## Restart and catch-up

- [Restarting with a disk that may be old](recovery-rules.md)
- [The log copy of a recovery](recovery-copy.md)
- [Disk positions beside a replica that has not recovered](disk-positions.md)
- [Restart time](restart.md)
- [The cost of a restart, with the optimizing compiler](restart-cost.md)
- [The processor budget of a restart](restart-budget.md)
- [The restart that took 6 s](restart-regression.md)
- [Catch-up: snapshot first, then gaps](catch-up.md)
- [One chunk transfer](chunk-transfer.md)
- [What a snapshot install may discard](snapshot-install.md)
- [The seconds after an outage](after-an-outage.md)
- [Recognizing a copy, and what a restore leaves behind](copy-detection.md)
- [Birth times, mounts and marked directories](birth-times.md)
- [Cluster identity](cluster-identity.md)
- [One cluster version](cluster-version.md)

## Storage

- [The shared write-ahead log](wal.md)
- [One pool of WAL files](wal-pool.md)
- [Segments, snapshots and the manifest](segments.md)
- [Archives: writing each byte once](archives.md)
- [One storage mode, written by block](one-storage-mode.md)
- [One scheduler for background disk work](disk-scheduler.md)
- [A slow disk under a bare majority](slow-disks.md)
- [Levels of the disk reserve](disk-reserve-levels.md)
- [Disks of different sizes](uneven-disks.md)

## Ledger and messages between shards

- [Messages between shards](messages.md)
- [A cheaper path for credits, and waits that follow the distance](credit-path.md)
- [Bounding the messages of one entry](message-fan-out.md)
- [Credits as messages, and an exact audit](ledger-credits.md)
- [Posting cross-shard credits](ledger-relay.md)
- [The ledger's machine version 2](ledger-version-2.md)
- [Holds and their expiry](ledger-holds.md)
- [Statements and the feed](ledger-statements.md)

## Backup, and recovery from a lost majority

- [Backup and restore](backup.md)
- [Verifying that a backup restores, and is whole](backup-verification.md)
- [A continuous archive in an object store](continuous-archive.md)
- [An archive that has run for years](old-archives.md)
- [Reading trimmed records from the archive](archived-reads.md)
- [Replaying a file of payments](replaying-a-file.md)
- [Generations](generations.md)
- [What a generation keeps](kept-prefix.md)
- [Uncommitted tails of a lost history](forked-tails.md)
- [Reporting lost history](lost-history.md)
- [Lost records](lost-records.md)
- [Closed shards](closed-shards.md)
- [Identifying orphaned credits](orphans.md)

## Threads, scheduling and overload

- [A machine runs several nodes](machines.md)
- [Adding and removing nodes under load](changing-nodes.md)
- [One event loop per node](one-event-loop.md)
- [The parts of a replica hold `ReplicaCore`](replica-packages.md)
- [Sockets on the event loop](server-event-loop.md)
- [More threads for one node](threads.md)
- [Periodic work on the event loop](loop-stalls.md)
- [The cost of many shards](idle-shards.md)
- [Snapshots and deletions of large states](snapshot-volume.md)
- [The state of an idle shard](idle-state.md)
- [Sockets, TLS and decoding on I/O threads](io-threads.md)
- [Packets, polling and periodic work at 25,000 transfers/s](packets-per-transfer.md)
- [Windows in place of refusals](flow-control.md)
- [A budget that follows throughput](budget-follows-throughput.md)
- [Floods of lookups](lookup-floods.md)
- [Sharing a node by cost](share-by-cost.md)
- [Keeping other paths from delaying commits](side-path-isolation.md)
- [Large records and pages](large-inputs.md)
- [Backlog spikes moved leaders and starved catch-up](backlog-spikes.md)
- [Throughput at twice capacity](overload.md)
- [Shards that stall under overload](overload-stalls.md)
- [The slowest status reply](status-latency.md)
- [Five nodes on few processors](scarce-processors.md)

## Clients and interfaces

- [Client batching and the in-flight window](client-batching.md)
- [The client's backlog](client-backlog.md)
- [The client refuses an overload](client-overload.md)
- [Stalled shards: their backlog, and their neighbors](stalled-shards.md)
- [Fewer packets from a client](client-packets.md)
- [The I/O threads of a transport, and batches of keyed calls](client-threads.md)
- [Threads for the client's callbacks](client-callbacks.md)
- [Client failover](client-failover.md)
- [Wire codec](wire-codec.md)
- [Deriving the command codec](command-codec.md)
- [HTTP gateway](http-gateway.md)
- [TLS and authorization](tls.md)
- [Name resolution](name-resolution.md)
- [The launcher and the command line](command-line.md)
- [Administrative procedures](administration.md)
- [Packaging the client](packaging.md)

## Measurements

- [Baseline](baseline.md)
- [The load generator and the checker](bench.md)
- [Load from several machines](several-generators.md)
- [Nine machines in three regions](regions-first-run.md)
- [The national workload at full size](national-run.md)
- [What sets the tail of the national workload](national-tail.md)
- [Three times the machines](many-machines.md)
- [Where the time goes in 0.5.0, and how bench measures it](time-breakdown.md)
- [Where the time goes in development builds of 0.6.0](time-breakdown-0.6.0.md)
- [0.6.0 against 0.5.0 and the first version, and its goals](release-0.6.0.md)
- [Keeping the generator out of the measurement](generator-overhead.md)
- [Capacity and overload](capacity.md)
- [The cost of a transfer with many clients](call-cost.md)
- [The cost of idempotency keys and TLS under load](keyed-load.md)
- [Two filters per replica instead of one per run](key-filters.md)
- [The slowest commits at peak](tail-latency.md)
- [Reads, Resolves, subscribers and HTTP beside peak writes](other-paths.md)
- [HTTP, lookups and hot accounts against 0.5.0](paths-against-0.5.0.md)
- [Latency at low load](low-load-latency.md)
- [Scale](scale.md)
- [Catch-up and restarts on eight cores](eight-cores.md)
- [Release 0.4.0 on separate machines](separate-machines.md)
- [The regression at peak](peak-regression.md)
- [Stalls after the redesign](stalls-after-the-redesign.md)
- [Measurements of 0.3.0, 0.4.0 and 1e01aa45](earlier-measurements.md)
- [0.5.0 in development against 0.4.0](redesign-measurements.md)
- [Release measurements](release-measurements.md)
- [Checking 0.6.0 from outside](release-checks.md)
- [What the fixes of 0.5.0 cost at peak](cost-of-correctness-fixes.md)

## Tests and reviews

- [The slow machine in `chaos`](slow-machine-scenario.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Checking every credit of a run](checking-credits.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Seeds whose expectation contradicted the manual](simulator-expectations.md)
- [Independent check](independent-check.md)
- [An independent check of keys, credits and backups](independent-check-of-keys-and-backups.md)
- [An independent check of 0.5.0](independent-check-of-0.5.0.md)
- [Design review](design-review.md)
- [Suspected bugs that needed no fix](leads-without-a-fix.md)

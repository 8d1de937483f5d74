# Bugs

Each entry says how a bug was found, what caused it, and which test shows the fix. [Known issues](../../docs/known-issues.md) lists what remains open.

## Backups

- [A backup of eight shards failed on a link of 1 MB/s](backup-fails-on-slow-link.md)
- [A backup reported too little or too much lost history](backup-misreports-lost-history.md)
- [Backups missed trimmed records and exited with 0](backup-misses-trimmed-records.md)
- [`backup create` needed a writable temporary directory](backup-needs-writable-temporary-directory.md)
- [A backup of large records failed on a link of 1 MB/s](backup-of-large-records-on-slow-link.md)
- [`backup read` omitted the archive after a recovery](backup-read-omits-archive.md)
- [A backup stored outdated settings](backup-stale-settings.md)
- [Chunks of the default size never enlarged a backup's window](backup-window-ignores-default-chunks.md)
- [A consumer's backups exhausted its quota of holds](backups-exhaust-hold-quota.md)
- [A failed backup released records that no backup had](failed-backup-releases-records.md)
- [A full disk refused the backup that would have freed it](full-disk-refuses-backup.md)
- [A backup that failed with `HISTORY_LOST` left the kept checkpoint](history-lost-keeps-backup-checkpoint.md)
- [Open: two followers copied more slowly than the clients wrote](followers-fall-behind-in-small-chunks.md)
- [A killed backup blocked trims](killed-backup-blocks-trims.md)
- [`backup verify` passed without the newest manifest](newest-manifest-missing.md)
- [A restored cluster could not be backed up](restored-cluster-backup.md)
- [A running backup lost its checkpoint on a full disk](running-backup-loses-checkpoint-on-full-disk.md)
- [A second recovery failed complete backups](second-recovery-fails-complete-backups.md)
- [A backup onto a slow volume lost its checkpoint](slow-backup-volume-expires-checkpoint.md)

## Certificates and revocation

- [A client stayed connected to a revoked node](client-keeps-revoked-node.md)
- [Concurrent `cert revoke` commands lost a revocation](concurrent-revocations.md)
- [A copy of a node revoked certificates on the original](copy-revoked-certificates.md)
- [A large revocation list stalled writes](large-revocation-list.md)
- [A caller without a certificate exhausted a node's direct memory](probe-port-memory.md)
- [A queued call of a revoked certificate committed](queued-call-of-revoked-certificate-commits.md)
- [A node loaded a renewed certificate that its peers refuse](renewal-without-node-role.md)
- [One node's revocation list stopped a majority, and a starting node executed revoked calls](revocations-of-one-node-stop-majority.md)
- [A revoked certificate was accepted](revocations-were-forgotten.md)
- [A stopped node could still write its revocations](stopped-node-still-writes.md)

## Orphans and the audit after a recovery

- [An accepted loss hid a later orphan](accepted-loss-hides-orphan.md)
- [The audit and post-missing failed or misreported](audit-and-post-missing.md)
- [A loss could never be settled](audit-fails-for-good.md)
- [After three recoveries, the audit asked for the check of a paid credit](audit-false-alarm-after-three-recoveries.md)
- [The audit ordered the payment of a credit that the cluster had delivered](audit-orders-redelivered-credit.md)
- [The audit ordered the payment of a repaired orphan again](audit-orders-repaired-orphan.md)
- [Audit lines omitted parameters](audit-parameters.md)
- [A missing debit committed again under another prefix](correction-under-two-prefixes.md)
- [An operator's correction repeated an orphan](corrections-beside-unseen-orphans.md)
- [An unaccepted skip of orphans refused a later recovery's replays for good](earlier-skip-refuses-replays-of-later-recovery.md)
- [Partly open: a transfer under `repair:GENERATION:` was paid beside its original](generation-repair-repeats-original.md)
- [The audit missed an orphan that its destination had lost](lost-orphan.md)
- [The missing debit of one orphan was posted under two keys](missing-debit-under-two-keys.md)
- [Missing records made a running shard count as unreachable](missing-records-skip-orphans.md)
- [An orphan from before the upgrade refused later replays](orphan-before-upgrade.md)
- [A replay paid an orphaned credit again](orphan-paid-again.md)
- [A credit was paid twice when its shard returned to the same copy again](orphan-regained-twice.md)
- [`postCredit` confirmed a session's deposit that a recovery had discarded](post-credit-confirms-lost-session-deposit.md)
- [A repaired orphan was paid again by the replay of its transfer](repaired-orphan-is-paid-again.md)
- [A replay on an open shard paid a skipped orphan again](replay-after-opening.md)
- [A replay before a missing credit became a final refusal](replay-before-missing-credit.md)
- [The replay of a payment whose key is another request's ID was refused](replay-keyed-by-request-id-is-refused.md)
- [The replay of a missing debit charged the payer again](replayed-missing-debit.md)
- [The replay of a `repair:` debit charged again after a restore had undone its orphan](replayed-repair-of-discarded-generation-charges-again.md)
- [The replay of a lost repair paid a skipped orphan again](replayed-repair.md)
- [The replay of a surviving session transfer paid it again](restored-transfer-is-reported-as-discarded.md)
- [A skipped orphan's refused UUIDv7 committed after the acceptance and `--new-keys-since`](retried-uuid7-of-skipped-orphan-pays-again.md)
- [Partly open: the plain retry of a skipped orphan paid again](retry-of-skipped-orphan.md)
- [After the skip of an unreachable shard, Resolves got `HISTORY_LOST` while status was healthy](skip-refuses-cancellations-while-healthy.md)
- [Partly open: the replay of an orphan that an earlier release skipped paid again](skipped-orphan-before-upgrade.md)
- [A third recovery revived a repaired orphan](third-recovery-revives-repaired-orphan.md)
- [The audit listed the credit of a debited transfer as orphaned](trimmed-session-transfer-listed-as-orphan.md)
- [A posted transfer became a refusal when its funding was not replayed](unfunded-replay.md)
- [A view without a session sent no replays](view-drops-replay-flag.md)

## Diverged replicas and state machines

- [An exception in recoverMessages halted every replica](backfill-halts-leaders.md)
- [A result that ended with its own CRC32C hid a diverged leader](checksummed-result-hides-divergence.md)
- [An outvoted replica kept a shard of three in a tie](outvoted-replica-makes-tie.md)
- [Partly open: a copy of the leader's state confirmed that leader's wrong results](copy-confirms-its-donor.md)
- [One start with a wrong state machine halted a correct replica](corrected-replay-mismatch-halts.md)
- [A dispute turned a delivered message into never](disputed-message-verdict.md)
- [A diverged follower's key result survived a trim](diverged-key-survives-trim.md)
- [A diverged leader answered queries wrongly](diverged-leader-answers-queries.md)
- [A diverged leader answered before it was outvoted](diverged-leader-answers.md)
- [A diverged leader delivered messages that the majority never sent](diverged-leader-delivers-messages.md)
- [Open: a faulty state machine stops its node](faulty-machine-stops-node.md)
- [A diverged leader still answered some queries alone](leader-answers-query-alone.md)
- [A leader alone rebuilt the messages that a destination had lost](leader-rebuilds-messages-alone.md)
- [A lone replay mismatch was forgotten](lone-replay-mismatch.md)
- [Holders of lost history halted as diverged](lost-history-as-divergence.md)
- [An `Error` in a query ended the node](machine-errors.md)
- [A membership change left a halted replica in a tie](membership-change-splits-hash-vote.md)
- [A message was rebuilt with a later machine version](recovered-message-version.md)
- [One restart after a machine's repair halted the other replicas](replay-mismatch-halts-majority.md)
- [A snapshot stream had no available bytes](snapshot-stream-available.md)
- [A tie of hashes ended when a voter disconnected](tie-ends-with-a-disconnect.md)
- [A diverged follower later served its wrong results](unchecked-follower-results.md)
- [A statement showed results that were in dispute](statement-of-disputed-results.md)

## Idempotency keys

- [A deposed leader refused a settled key for lack of a time](deposed-leader-refuses-settled-key.md)
- [A leader that lacked keys reported an open hold's key as expired](incomplete-index-expires-hold-key.md)
- [Partly open: an abandoned key paid again](abandoned-key-pays-again.md)
- [An abandoned UUIDv7 from a clock over 60 s ahead paid again](abandoned-uuid7-of-fast-clock-pays-again.md)
- [Partly open: two ambiguities in a key's identity](ambiguous-key-identity.md)
- [Equal terms kept the keys of a lost history in service](equal-terms-keep-lost-keys.md)
- [Partly open: an expired cancellation made `--abandon-before` log a loss although the log was complete](expired-cancellation-causes-false-key-loss.md)
- [A corrected, later `--new-keys-since` was ignored but printed as applied](ignored-new-keys-since-is-reported-as-applied.md)
- [Partly open: a key that 1e01aa45 abandoned paid again](key-abandoned-before-upgrade-pays-again.md)
- [A key that 1e01aa45 abandoned only on a follower paid again](key-abandoned-on-second-replica-pays-again.md)
- [The key clock started from a wrong wall clock](key-clock-start.md)
- [Deleting a replica during a key transfer ended the node](key-draft-deleted.md)
- [Status did not report an unaccepted loss of keys](key-loss-is-absent-from-status.md)
- [The lookup of an abandoned key found no verdict, instead of `HISTORY_LOST`](lookup-reports-abandoned-key-as-absent.md)
- [Lookups of missing keys failed a client's other reads](missing-keys-starve-reads.md)
- [The keys on a node that a shard had left counted as new](moved-replica-hides-keys.md)
- [`--new-keys-since` also affected shards that were opened after another recovery](new-keys-since-changes-other-open-shard.md)
- [Opening a restored shard expired keys by a removed retention](opening-expires-keys.md)
- [Partly open: a chosen payload passed as a key's repetition](payload-hash-collision.md)
- [Partly open: `unsafe-recover` did not return if every copy lacked keys](recovery-waits-for-missing-keys.md)
- [Resolve said never under another spelling of an account](resolve-padded-account.md)
- [An expired key committed after a restore](restore-revives-expired-key.md)
- [A padded upper-case key of 1e01aa45 was refused once `--abandon-before` had restored it](restored-padded-key-refuses-own-spelling.md)
- [A key in a lost-history file counted as new](saved-key-pays-again.md)
- [A lost UUIDv7 paid again if the operator's clock was behind during the recovery](slow-operator-clock-pays-lost-uuid7-again.md)
- [The search for mixed-case keys stopped payments after an upgrade](spelling-scan-stopped-payments.md)
- [New keys got a permanent `HISTORY_LOST` just after `acceptedKeyLossMillis` was set](stale-acceptance-refuses-new-keys.md)
- [An outdated start of the key clock expired keys early](stale-key-clock-start.md)
- [A returning node reported surviving keys as lost, and their replays paid again](surviving-keys-reported-as-lost.md)
- [Partly open: a key that nobody replayed pays again](unreplayed-key-pays-again.md)
- [Partly open: a key of release 0.4.0 paid again after the upgrade](upgraded-key-pays-again.md)

## Checkpoints, trims and retention

- [A repeated or delayed save undid a later checkpoint](checkpoint-change-undone.md)
- [A plain raise of a checkpoint was refused after many consumer names](checkpoint-name-churn.md)
- [One consumer could take every checkpoint](checkpoint-slots.md)
- [Partly open: after a recovery, a delayed trim deleted new records, and a delayed checkpoint change undid a later one](delayed-change-after-recovery.md)
- [A delayed checkpoint raise without a condition replaced a later save](delayed-raise-without-condition.md)
- [A queued checkpoint got another call's failure](queued-checkpoint-failure.md)
- [A checkpoint named ledger-relay was ignored](relay-checkpoint-ignored.md)
- [Retention deleted records within its limit](retention-interpolation.md)
- [A shard enforced a retention that had been removed](stale-retention.md)
- [One stopped shard suspended all retention](stopped-shard-suspends-retention.md)
- [Old checkpoint entries replayed by a new rule](upgrade-replays-checkpoint-churn-differently.md)

## Sessions, fencing and Resolve

- [Refused sessions made other calls of their transport fail](blocked-sessions-starve-other-calls.md)
- [`client fence` named only one pending shard](client-fence-omits-pending-shard.md)
- [Closing fenced a client's own reads](close-fences-own-reads.md)
- [TLS identities with eight hexadecimal digits shared one quota of client IDs](dated-identities-share-client-id-quota.md)
- [Partly open: a delayed fence or opening ended a later session after a recovery](delayed-fence-ends-session-after-recovery.md)
- [The HTTP fence denied a running session after a recovery](fence-after-lost-grant.md)
- [A committed void was answered `FENCED`](fence-during-lookup-hides-void.md)
- [A fenced client still sent keyed appends](fenced-client-keyed-appends.md)
- [A fenced Java client posted new keyed payments after a recovery](fenced-client-pays-after-recovery.md)
- [A fenced client kept reading](fenced-client-reads.md)
- [A Resolve failed although its request had committed](joined-resolve-misses-refusal.md)
- [Open: long client IDs take more than a quarter of the state limit](long-client-ids-exceed-quota-share.md)
- [Refused calls failed settled ones](refusal-hides-settled-verdict.md)
- [Open: a repeated read of the epoch fences a later process](repeated-epoch-read-fences-later-process.md)
- [A repeated fence was refused after any recovery](repeated-fence-is-refused-after-recovery.md)
- [A Resolve of large records exhausted the heap](resolve-exhausted-the-heap.md)
- [A posted transfer resolved as `HISTORY_LOST`](resolve-through-ended-session.md)
- [A repeated grant fenced a later process](retried-grant-fences-later-process.md)
- [`sessionClosed` hid a later commit](session-closed-hides-commit.md)
- [With hundreds of shards, client IDs were refused far below their quota](shared-home-shard-refuses-client-id.md)
- [Open: after the recovery of a home shard, an epoch that was never granted is accepted](ungranted-epoch-after-recovery.md)
- [Resolve answered never on the wrong shard](unjoined-node-misroutes-resolve.md)
- [A granted epoch got `UNKNOWN_EPOCH`](unknown-epoch-after-grant.md)
- [Sessions that were opened late exhausted the heap](unopened-sessions.md)
- [Unopened sessions refused all records](upgrade-counts-unopened-sessions-as-full.md)

## Messages and credits

- [Open: one broadcast on each of several hundred shards exhausts the heap](broadcast-on-every-shard-exhausts-heap.md)
- [A wait for a credit succeeded for another transfer](credit-wait-across-recovery.md)
- [Waits for a shard that was down failed other shards' credit waits](credit-waits-share-a-queue.md)
- [A deposit reported a pending credit](deposit-with-pending-credit.md)
- [The fan-out of many shards exhausted the heap](fan-out-of-all-shards.md)
- [The first credit after an upgrade was disputed](first-credit-after-upgrade.md)
- [A peer's message crashed a starting node](message-crashed-starting-node.md)
- [Many small messages exhausted the heap](message-results-exhaust-heap.md)
- [A partly cut-off leader stopped its shard's credits](partial-partition-stops-credits.md)
- [Presized message queues exhausted the heap](presized-message-queues.md)
- [An overloaded relay blocked calls between two shards](relay-queue-expiry.md)
- [A relayed credit resolved as trimmed](relayed-credit-details.md)
- [`TransferEngine` had funded payments refused](transfer-engine-credit-race.md)

## Disks and files

- [A damaged WAL file leaked after one shard's recovery](damaged-wal-file-leaked.md)
- [A second server changed a running node's directory](deleted-lock-file.md)
- [A drained node preserved its damaged WAL file](drained-node-preserved-its-wal.md)
- [ENOSPC at start-up changed a directory's trust](enospc-at-start.md)
- [Full disks stopped trims and reads](full-disks-stop-service.md)
- [A minority that had filled its disk stayed full after a trim](full-minority-stays-full.md)
- [A directory in a lower overlay layer served once](lower-overlay-layer.md)
- [A misplaced page blocked a catch-up, and a deleted segment ended the node](misplaced-page-and-deleted-segment.md)
- [A node that gained a replica preserved its damaged WAL file](new-replica-preserves-wal.md)
- [At a hidden quota, a trim that kept a few records freed no space](partial-trim-frees-no-space-at-quota.md)
- [A user quota blocked trims](quota-blocks-trims.md)
- [One read error destroyed an intact last replica](read-error-destroys-replica.md)
- [One read error retired the last copy of a segment](read-error-retires-segment.md)
- [Trimmed segments were set aside, and kept a disk full](trimmed-segments-were-set-aside.md)
- [The scrub and inspect missed damage](unreported-damage.md)

## Lost history and recovery

- [Partly open: a clock that is set back repeats a generation](clock-repeats-generation.md)
- [A confirmed copy of 0.4.0 dropped an acknowledged write](confirmed-old-copy-drops-writes.md)
- [A recovery discarded a never verdict without a file](timed-resolve-is-not-saved.md)
- [An `unsafe-recover` that had timed out discarded later writes](delayed-recovery-discards-writes.md)
- [Open: a full, lagging survivor keeps a recovered shard closed](full-survivor-keeps-shard-closed.md)
- [A snapshot of format 2 replaced lost history without a file](install-deletes-unverified-history.md)
- [Open: a majority of old disks serves an old history](old-majority-serves.md)
- [A shard opened before a started lost node was read](opening-overtakes-lost-node.md)
- [A plain `keys reconcile` reported a protection that `--new-keys-since` had removed](plain-reconcile-misreports-earlier-time.md)
- [A recovery gave up records that a draining node held](records-of-draining-node-abandoned.md)
- [A recovery deleted intact segments and WAL entries](recovery-deletes-intact-files.md)
- [Returning nodes discarded the last acknowledged records](recovery-discards-acknowledged-tail.md)
- [A recovery ignored a stopped, draining voter](recovery-ignores-draining-voter.md)
- [An offline recovery reverted a setting](recovery-reverts-settings.md)
- [`unsafe-recover` waited for a paused lost node, and for a full learner](recovery-waits-for-unusable-nodes.md)
- [A removed replica was reported as lost history](removed-replica-reported-as-lost.md)
- [A replaced node deleted the only copy of lost history](replaced-node-deletes-lost-history.md)
- [A replay could hold AbandonRecords](replay-of-abandon-records.md)
- [A restart just after a replica's removal reported lost history](restart-after-removal-reports-lost-history.md)
- [A returning node deleted the only copy of records or keys](returning-node-deletes-only-copy.md)
- [`backup read` omitted records that a second recovery regained](second-recovery-hides-regained-records.md)
- [A second recovery lost or repeated credits](second-recovery.md)
- [An interrupted recovery of a list of shards could not be repeated](shard-list-cannot-resume.md)
- [`tail --generation` hid the earlier loss of another shard](tail-hides-earlier-loss.md)
- [`tail --generation` omitted the shards that were not recovered](tail-omits-shard-of-earlier-generation.md)
- [Open: `tail --generation` reports a loss of records that have survived](tail-reports-false-loss.md)
- [An uncommitted tail was reported as lost history](uncommitted-tail-reported-as-lost.md)
- [A confirmed copy of 0.4.0 committed a never verdict](unmarked-tail-of-old-copy.md)
- [Partly open: losses beyond the tolerated faults that nothing reported](unreported-lost-history.md)

## Restarts, catch-up and slow links

- [A comparison of results waited 2 s for a donor that had failed](comparison-waits-for-failed-donor.md)
- [A leader that lost 90% of its input kept its shards](lossy-leader-keeps-its-shards.md)
- [Open: a restarted node waits for the tail of a slow former leader](chaos-stall-after-election.md)
- [A stale round trip lengthened the timeouts for a node that had failed](stale-round-trip-delays-snapshot.md)
- [A member with a hung disk stalled a replica that had a tail from 0.4.0](hung-member-blocks-digest-survey.md)
- [Black-holed connections timed out one after another](black-holed-connections.md)
- [A large append stayed unknown on a shared slow link](bypass-starves-large-append.md)
- [One cut link failed calls between shards](calls-across-cut-link.md)
- [A catch-up never ended on a slow or partly cut link](catch-up-on-slow-link.md)
- [A catch-up from a slow disk never gained](catch-up-reads-too-small.md)
- [Retries saturated a client's slow link](client-on-slow-link.md)
- [A majority waited while its only donor could not write a snapshot](donor-without-snapshot.md)
- [A node kept forwarding to a halted leader](forwarding-to-halted-leader.md)
- [A gradually delayed leader kept its shards](gradually-delayed-leader.md)
- [A loading voter blocked four loaded ones after an upgrade](loading-voter-blocks-majority.md)
- [No new leader committed with 300 ms on all links](long-round-trips.md)
- [A follower without space fetched the same snapshot many times a second](rejected-snapshot-is-fetched-at-once.md)
- [A restarted node waited for a lossy peer](rejoin-behind-lossy-peer.md)
- [Partly open: a replaced tail could fill a gap](replaced-tail-fills-gap.md)
- [Open: after a full restart, healthy nodes wait for the uncommitted tail of a lossy one](restart-copies-tail-from-lossy-node.md)
- [Restarts under load stalled writes for over 5 s on 8 cores](restart-stall-on-eight-cores.md)
- [Holders that were restarted during their WAL read lost a write beside an old disk](restarts-during-wal-read.md)
- [One fetch closed the snapshot lease of all receivers](shared-snapshot-lease.md)
- [A restart copied a long tail one chunk at a time](slow-copy-of-tail.md)
- [A slow replication link shrank the budget of appends](slow-link-shrinks-budget.md)
- [One old disk and a slow WAL read lost a write](slow-wal-read.md)
- [Two slow links stalled a Java client](two-slow-client-links.md)
- [Lagging followers gave up a record at the upgrade](undecided-tail-at-upgrade.md)
- [A donor without its BULK connection blocked a restarted majority](undelivered-tail.md)
- [One old disk and an uneven restart lost a write](uneven-restart.md)

## Membership and cluster identity

- [`cluster restart --exec` took all nodes down](restart-program-returns-early.md)
- [A copy with a removed node took over its original](copy-with-removed-node.md)
- [An empty node joined a foreign cluster](empty-node-joins-foreign-cluster.md)
- [Commands ignored `--instance-id`](instance-id-ignored.md)
- [Open: a node without replicas stays ready while it is cut off](isolated-node-without-replicas-stays-ready.md)
- [Commands for the copy of a local cluster reached its original](local-copy-reaches-original.md)
- [A local node change started a lost node](local-replace-starts-lost-node.md)
- [A node move could stop a running majority](missed-node-move.md)
- [`node move` could not correct an HTTP port](move-of-http-port.md)
- [A node move accepted an invalid host](move-to-invalid-host.md)
- [Partly open: `node add` blocked the event loops](node-add-blocked-event-loops.md)
- [`node move` silently ignored a changed zone](node-move-ignores-zone.md)
- [A copy of a removed node took over after an upgrade](removal-unknown-to-node.md)
- [Init ran again on a majority](repeated-init.md)
- [Subscriptions spun after a change of the shard count](shard-count-change-stalls-subscription.md)
- [A node that the cluster does not list was ready, but served nothing](unregistered-node-is-ready.md)

## Clients, HTTP and commands

- [The client's buffer miscounted records](append-budget.md)
- [Closing lost outcomes or never returned](client-close.md)
- [One slow link stalled a client](client-stays-on-slow-node.md)
- [Closing blocked a callback executor with one thread](close-blocks-callback-executor.md)
- [Polls of closed HTTP connections blocked other calls](closed-http-polls.md)
- [Polls of a closed connection continued behind a full pipeline](closed-pipelined-polls-block-reads.md)
- [`ledger transfer` printed committed for a transfer that a recovery had discarded](command-confirms-discarded-transfer.md)
- [Tens of thousands of connects on a transport delayed its clients' keyed appends](connect-backlog-delays-keyed-appends.md)
- [A shortage of file descriptors closed a transport](descriptor-shortage.md)
- [`EmbeddedCluster` acted on an outdated status](embedded-cluster-status.md)
- [Commands exited with 0 without having succeeded](exit-code-without-success.md)
- [An invalid number exited with 1](invalid-number-exit-code.md)
- [A committed HTTP batch was answered as not executed](overloaded-after-commit.md)
- [`SqlConsumer` counted records twice](sql-consumer-double-count.md)
- [A deposed leader answered a waiting read](stale-poll.md)
- [Stalled HTTP readers took the reserve of small calls](stalled-http-readers-refuse-small-batches.md)
- [A throwable left a future pending](uncaught-callback-failure.md)

## Queries, reads and shared resources

- [A scan of balances delayed the single reads of its shard](balance-scan-starves-single-reads.md)
- [Empty lines in request bodies stalled status](empty-lines-stalled-status.md)
- [Replaying subscribers starved each other](expired-page-reads.md)
- [Held pages made appends fail with NO_QUORUM](held-pages-fail-appends.md)
- [Large query results blocked the reads of a shard](large-query-results-block-reads.md)
- [Pipelined requests stalled status](pipelined-requests-stall-status.md)
- [Reads of a hot balance took several round trips, and filled their window](hot-balance-reads-fill-their-window.md)
- [A burst of large messages exhausted a small heap](pair-windows-exhaust-the-heap.md)
- [A slow disk exhausted a follower's heap](slow-disk-exhausts-follower-heap.md)
- [After a node's return, one peer led 33 of 41 shards](returning-node-concentrates-leaders.md), which is not fixed
- [The checks of queries stalled writes](query-checks-stall-writes.md)
- [A query returned another caller's result](reused-query-result.md)
- [Partly open: three ways in which one caller affected others](shared-resources.md)
- [One stall within a query paused the queries of its shard](stall-within-query-pauses-queries.md)
- [Partly open: five waits had no bound](unbounded-waits.md)
- [Unread replies and oversized calls ended a node](uncounted-buffers.md)

## Tests

- [The final scan of keys did not wait for the repair of an old hold's key](key-scan-rejects-incomplete-index.md)
- [Bench reported credits as lost while they were in transit](bench-reads-growing-logs.md)
- [The check of deletions took an uncommitted entry for a copy](uncommitted-entry-counted-as-copy.md)
- [Two checkers excused exceeded time limits](lenient-time-limits.md)
- [Partly open: an upgraded replica discarded the last copy of a key, and a learner stayed empty](two-failing-seeds.md)

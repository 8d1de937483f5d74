# TLS and authorization

Figures are from a shared 32-core machine on Java 17, with the load average given for each.

## Provider

A leader must send over 1 GB/s. One loop sending 128 KiB entries to four followers over loopback, with no storage; three
alternating runs at a load average of 21:

| provider | GB/s |
| --- | --- |
| no TLS | 1.44, 1.74, 1.81 |
| BoringSSL | 1.03, 1.29, 1.40 |
| JDK | 0.83, 0.97, 1.03 |

Up to 0.3.0 the server shipped BoringSSL. It refuses Ed25519 and P-521 signatures by default, and Netty cannot change that list.
A server learns a client's key type only after it has chosen a provider, so selecting one by the node's own key would still fail
mixed keys. The server now uses the JDK's TLS, with Amazon Corretto Crypto Provider (ACCP) for the primitives. The table above
was not measured again with it. The client artifact has no native code.

## A thousand handshakes at once

1,000 OpenSSL clients connected at once to one cold node of three, each limited to four processors. Another client asked for
status on a new connection every 100 ms. Single runs:

| variant | load average | client port: all done, slowest status | HTTP port: the same | longest loop stall |
| --- | --- | --- | --- | --- |
| BoringSSL (0.3.0) | 15 | 1.18 s, 0.06 s | 0.90 s, 0.49 s | 336 ms |
| JDK | 15 | 3.95 s, 1.92 s | 3.25 s, 2.47 s | 94 ms |
| JDK with ACCP | 21 | 1.84 s, 0.36 s | 1.44 s, 0.18 s | 246 ms |
| the same, with `HandshakeQueue` | 54 | 3.46 s, 0.11 s | 1.45 s, 0.41 s | 101 ms |

The JDK alone, which was the first choice, broke the 1 s promise for status. The suspected bottleneck, the one thread that
accepts HTTP connections, was none. The real one was the event loop: hundreds of handshake records in one iteration stalled it
beyond the failure timeout. The client port now lets 16 handshakes proceed at once. Pausing `accept` instead would let silent
connections hold the slots.

## Expiry and revocation

A timer per connection would have to follow HTTP connections between threads, and revocation would need a registry of connections.
Instead, a handler behind TLS compares the time and the version of the CA file at each read and write, which also covers resumed
sessions. Revocation lists live in the CA file: a separate setting would need a restart at the moment when a key is stolen.

## Audit log

Writing the log's destination synchronously would block administration behind a stalled pipe, hide write errors, and refuse the trim
that a full disk needs. So a node fsyncs its own file, with a reserve of space, and the action waits for that.

## Where a request is authorized

Forwarding could carry the caller's identity to the leader. The leader would have to trust the forwarding node's claim anyway,
so the first node decides, and the consensus code knows no identities.

A client owns its identity and names below `identity.`. A plain prefix would let `engine` fence `engine2`, and a hyphen as the
separator would let `ledger` fence `ledger-relay`. The dot had the same flaw, between `app` and `app.eu`. No rule on the
text can tell that identity from the documented client ID `engine.7`, and storing a first owner would need a check in every shard
for sessions and for checkpoints. So an identity with a dot owns nothing.

## Reloading

A certificate and its key are two files, so a reload can see one new and one old. A node runs an in-memory handshake with itself
before it uses new contents. That one check covers the key, chain, dates, key usage and host name.

## Rolling restart with new certificates

Five nodes, 40 shards, 25,000 transfers/s over 12 million accounts. Each node got a new key and certificate, SIGTERM and a restart.

| run | load average | result |
| --- | --- | --- |
| 1 | 45 | Longest wait after warm-up: 717 ms. Not a valid run: the restarts were not declared to the checker, which reported four nodes as not answering status, and the load ended before the fifth restart |
| 2 | 60 to 80 | 1,813,462 commits, no violation, no election, none over 2 s; p99.9 148 ms, longest wait 332 ms |

Both miss the 50 ms goal for a rolling restart, on a machine with about two runnable threads per core. The longest waits of run 1
came when leaders moved back to the restarted node, not when it stopped.

## Start-up cost

In a class-loading trace, TLS added about 1.2 s to a start. Half of it is Bouncy Castle, which Netty loads to read a key whenever
that library is on the class path. `PemFile` now wraps PKCS #1 and SEC 1 keys as PKCS #8 for the JDK, so
neither a node nor a client loads it.

On an idle 8-core machine, `ledger transfer` of `f7941e92` took 754 to 895 ms without TLS. With TLS, in alternating runs:

| provider | ms |
| --- | --- |
| ACCP | 2,278, 1,816, 1,963, 1,911, 1,981 |
| the JDK alone | 1,834, 1,698, 1,942, 1,662, 1,790 |

Loading ACCP was expected to be much of the gap, but is about 170 ms of 1,100. That does not justify a list of the commands that skip it, so all
still load it. Untried: `ClassListTraining` uses no TLS, so the class archive was not trained on a handshake.

## The revocation list

Release 0.4.0 appended the list to `ca.pem`, which the JDK's `CertificateFactory` then could not read. The first fix moved it to an optional
file beside the CA, and failed open: deleting that file restored every revoked certificate within 2 s.

| option | result |
| --- | --- |
| always require the file, and let `create-ca` write an empty list | Stateless, but every existing node, and every user of another CA, would fail to start after the upgrade |
| require it once a process has read it | Fails open at the next restart |
| keep a copy in the data directory, and start from it | The node starts, but two files can disagree, and nobody repairs the cause |
| require it once the node has read it, recorded by an empty file | Chosen. The start fails as it does for any other unusable TLS file |

A wiped node forgets this, so a configured `tls.crl` is always required. An older list that replaces a newer one still applies as it is: another
CA may lift a hold, and prunes expired entries.

## The role `consumer`

A consumer needed the role `client` to save a checkpoint, and could then deposit money. The first version of the new role took backups by changing
any checkpoint `fencelog-backup.*`, so one consumer could release the records that another's archive lacked.

| option | result |
| --- | --- |
| name the checkpoint after whoever runs the backup | A run by an administrator leaves the consumer's checkpoint behind, which stops all trims |
| put a hash of the identity into the directory's ID | No limit on the identity's length, but `consumer list` shows no owner, and hashes can collide |
| store the creator's identity in the directory, and put it into the name | Chosen. The name never changes, and the check needs no replicated state |

A cut holds messages back, so the role can delay credits. Each hold was limited to 4 s, but overlapping ones had no limit; now they end together.
The role is trusted not to overload the cluster, like every other.

## Alerts on backups

A nightly backup lags by a day of records, so `FencelogConsumerLagging` ignores its checkpoint. The cluster stores no time for a checkpoint, and adding
one would change the replicated state. So a recording rule takes the time at which the lag last fell. Its first version took the latest
time of any shard and replica: a backup that failed on 39 shards, or the restart of one node, reset it. It now takes the oldest shard, by the median
of its replicas. `FencelogShardLeaderless` asks the followers too, because one unscraped leader used to fire it.

## Implementation in 0.5.0

A starting node answers calls with `UNAVAILABLE` until it has the revocations of a majority of the nodes; it fetches 256 per round trip, the newest first. After 1 s, its own list counts,
and it waits for no unreachable node, except that a new or wiped node needs one peer. Once it serves, later fetches delay no call.
Until it has that majority, it forwards calls only to peers whose revocations it has. A call that waited in its queues is checked again.

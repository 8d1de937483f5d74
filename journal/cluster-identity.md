# Cluster identity

## Problem

Release 0.3.0 checked only `clusterId`, a name. A copy of a cluster on other ports dialed the original's addresses and was accepted. A
directory from an earlier cluster with the same name brought its balances into a new one. A client with two clusters among its servers
took whichever answered first, and got never for a committed request.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the instance ID lives | Reserved keys in the metadata's settings | New fields in `Topology`: a 0.3.0 node outside the metadata shard decodes, stores and forwards the metadata, and would drop them under an unchanged version |
| Who draws it | The first metadata leader | `init`: it runs separately on each machine |
| How the leader learns directory IDs | From each peer's `Hello`; nodes that start within 50 ms share one entry | A request per node: 200 nodes would each store 200 versions of the metadata |
| A member that ran `init` again | Refused, until half of the metadata replicas refuse it; it then joins as untrusted | Refusing it for good: a seed restored a first directory that was never enrolled, and the node stayed out. Accepting it as untrusted at once: it looks exactly like a founder of a new cluster that meets one directory of the old one, and would adopt the old cluster |
| Telling a clone from its original | Dial the registered address and compare a random boot ID; one extra connection, unless this node has dialed that boot already | Directory or instance IDs: a clone has the same. The source IP address: proxies and NAT change it, and a clone on the same machine shares it. Sending only on dialed connections: a clone's messages would still arrive |
| Two clusters among a client's servers | Connecting waits for all servers, for at most 1 s | Failing the transport later: a Resolve may have been answered by then |

## What failed

- The first version refused to start a node whose configured ports differed from the registered ones. Five tests of stored directories
  failed: a single node could always change its ports. It now registers the new address itself, and larger clusters got `node move`.
- A node with a changed address at first refused all peers. A node that is moved while it is down could then never learn of the move.
  It now refuses only clients and 0.3.0 peers; newer peers check its address themselves.
- The mixed-version seeds found that a change of nodes can place a 0.3.0 node in a shard that has raised its format. The leader now waits.
- A real 0.3.0 cluster showed that a call which wire version 1 lacks was dropped silently, so each attempt waited for its timeout. It now
  fails at once with the cause.
- The simulator's old nodes use today's codec, so it missed that a new field made `AppendEntries` from 0.3.0 undecodable. The check with real
  nodes found it, and a test now decodes every message as 0.3.0 encodes it.

## What remains

- A 0.3.0 node states no boot ID, so a clone of it is recognized only after the upgrade.
- A node cannot check a new member before it has the metadata with that member's address.
- A node on an empty directory joins the first cluster that answers at its configured addresses. So does a founder that the other
  cluster never enrolled.

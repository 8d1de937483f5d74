# The parts of a replica hold `ReplicaCore`

## Problem

`replica` had 86 files in one package, and 52 of them held `Replica`, which had 84 public members. It constructed its helpers and was their service locator too:
`getCatchUp()` led from any helper to any other. `ArchitectureTest` forbids package cycles, so no file could move. Work on the commit path and on
recovery met in the same three classes.

## Options

| option | result |
| --- | --- |
| Move the files, and allow cycles | Not built. The packages would say nothing about dependencies |
| `ReplicaCore` as a field of `Replica` | Not built. The node calls about 35 of its methods on a `Replica`, which would need as many delegating methods, and the core would need a second object for its nine calls back |
| **`ReplicaCore` as the abstract superclass** | Built. A part sees only the superclass, and its nine abstract methods list every call back. The constructor calls `createRaftOwner` before the subclass is initialized, which is safe only because that owner reads nothing at construction |

Helpers that looked up `CatchUp`, its donors or the confirmation now receive them in their constructors. `history` is a package of its own, because
`fork`, `transfer` and `dataloss` all need `LostRecords` or `HistoryScan`.

`LeaderService` had 25 `instanceof` branches, and `Replica.tick` called nine of its fields. It is now a table from request class to handler, and a list of `LeaderTask`s.
`KeyRequests` asks one `AbsentKeyPolicy` whether an absent key is new. It still knows the spellings of 0.4.0 and the replay markers, which are lookups and not policy.

## Evidence that behavior did not change

The simulator's traces at level `info` were equal line by line before and after, for default seeds 1 to 12 and `generations` seeds 1 to 6 (5,822 lines).
The order of the tasks was chosen so that ticks and failures happen in their earlier order.

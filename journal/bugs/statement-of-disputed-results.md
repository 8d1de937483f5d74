# A statement showed results that were in dispute

A replica whose stored results differ from their replay [serves none of them](../../docs/state-machines.md#divergence) until a majority has decided. As a leader, it still answered statements, whose balances are stored with those results.
It was found by reading the path of a statement, and needs a state machine or a memory that had once computed a wrong result.

## Cause

`UnconfirmedReplies` recognized stored results by the type of the reply. `ReadRecords` answers with a `Value`, as a query does.

## Fix

`Confirmation` now decides by the request. `DivergenceScenarioTest.leaderWithAReplayMismatchServesNoStatement` fails without that, as the seeded bug `statement-of-disputed-results` shows.

# Acknowledgements of an earlier boot

**Problem.** One faulty node could lose an acknowledged write in 0.3.0. A follower acknowledged an entry, restarted on a disk 10 ms older,
and recovered from three peers that lacked the entry. One of them then received it, before it learned of the skipped term, and the old
leader counted three acknowledgements. `RollbackScenarioTest` reproduces it. Two million random runs of the first model had missed it.

## Options

| Option | Result |
| --- | --- |
| End recovery only on answers given in the skipped term | **Chosen.** It costs one round trip and one fsync on each peer. Peers of 0.3.0 already adopt a probe's term before they answer |
| Skip the term as soon as a majority has answered, so that slow peers answer once | Not built. An answer in that term does not show whether the peer was in it already, so it bounds neither votes nor acknowledgements |
| Wait for the old leader to step down | Not built: safety would depend on a clock |

The skipped term follows from each peer's *first* answer. If a later election has already passed it, nothing is skipped, and nodes that
restart together do not raise each other's terms.

## A second fault of the same kind

A replica that had been cut off for 2 s regarded all peers as faults, and recovered from the first two that reconnected. The holders of its
lost entry could be healthy and 100 ms later. Silence now counts only while a majority is in contact. I found this while writing down
the safety argument, and then wrote its test.

## The model

| Version | Terms, entries | Result |
| --- | --- | --- |
| Each vote and each change of term is a step | 3, 1 | No result in 25 s, even for the old rule |
| Terms change only when a step needs it | 3, 1 | The old rule fails after 10.6 million states, breadth first; the new one did not finish in 2 minutes |
| Elections are atomic except for the forgotten vote; the first round of probes takes its weakest outcome | 3, 1 | 471,811 states in 6 s |

docs/simulator.md has the larger bounds. In the model, a rejoined replica abstains only through the term of its Rejoin, and that is safe within
those bounds. The code still abstains for one more term unless every peer answered, because the model has no membership changes.

## Random seeds

The first random rollbacks released held entries at random times. With the fix removed, 100 seeds of three rollbacks found nothing: the
window is one fsync. Now some links release their entries when the rolled-back node changes its term. Then 3 of 100
such seeds fail with `recovery-on-answers-before-term-skip.patch`, and pass without it.

# Open: a diverged leader answers before it is outvoted

A model found this in the manual, which admits it. A leader whose state machine is nondeterministic returns its own result, and halts only at the next hash check.
`tools/reproductions/run diverged-leader-returns-wrong-result` is the expected failure.

No fix was built. For the results of appends, one exists: hold each reply until a majority has applied the entry and reported the same hash. That puts the followers' apply and another round trip
into every write, and a bare majority with one diverged replica would answer nothing. A query would also have to run on a majority at one index, because no hash covers its answer.
For corrupt memory no fix inside one process is complete, since the reply can change after any check; the client would have to compare the replies of several nodes.
Both causes are outside the fault model; [containing-divergence.md](containing-divergence.md) describes what limits their effect.

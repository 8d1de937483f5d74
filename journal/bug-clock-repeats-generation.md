# Open: a clock that is set back repeats a generation

A model found this in the manual, which admits it. One copy is restored twice, and the operator's clock shows the same second both times. Both histories get the same generation,
and two processes got the same epoch. `tools/reproductions/run clock-set-back-repeats-generation` is the expected failure.

The second restore has destroyed every trace of the first, so the disks and the clock are equal in both, and no computation from them can differ. The planner already takes
the highest generation of any surviving disk, and running nodes refuse one that is five minutes from their own clocks.

Random bits would make a repetition unlikely, but could not make the later generation the higher one, on which fencing relies. They also have no room: the generation's 31 bits and
the counter's 22 fill the 53 bits that JSON parsers represent exactly. That change was therefore not built.

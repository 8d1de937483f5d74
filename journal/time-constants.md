# Counting time constants

**Problem.** Each stall of 0.4.0 had got a timer of its own. The goal was fewer time constants than 0.3.0's 105, but no counting rule was recorded.

**The rule** counts the named constants with a unit of time in the node and the client:

```sh
git grep -P 'static final \w+ \w*_(MILLIS|MICROS|NANOS|SECONDS)\b' -- {core,client,protocol,server}/src/main | wc -l
```

It gives 105 for b8e4a8c (0.3.0), 195 for d44eb6f (0.4.0), 193 after the first redesign, and 171 after the second, which misses the goal.
It overlooks `Duration` constants and literals such as `new Interval(100)`, and includes values that are no timers, such as the origin of generations.

**Decision.** A timer is derived from a configured timeout where it must follow that timeout, as the rounds of a PreVote must.
That removes independent values, but few timers.

| Rejected | Why |
| --- | --- |
| Deriving the time for which a node holds a call without a leader | It follows from the promise to refuse within a second, and would double from 40 nodes on |
| Writing every constant as a multiple of the heartbeat | It meets the count and removes nothing. Retries of a disk would then depend on a network setting |

# Open: a faulty state machine stops its node

A model found these in the manual. The script `faulty-machine-stops-node` shows each, as an expected failure. They cost availability, and no fix was built.

| Fault | Obstacle |
| --- | --- |
| `apply` blocks | A leader applies on the event loop, and Java cannot stop a thread safely |
| `getHeapBytes` is too low | The JVM does not attribute heap to a machine. Not tried: refuse records by the heap in use after a collection |
| An entry of 0.4.0 sends more than the heap holds | A limit at replay would change the results that 0.4.0 acknowledged |

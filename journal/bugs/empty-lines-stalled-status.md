# Empty lines in request bodies stalled status

A model found this in an independent test of the HTTP input queue, which caused it. No release had it. With 50 connections that each sent 1 MiB of line feeds, status took 7.5 and 19 s.

The queue cut its input at every empty line, so each byte of such a body passed through the codec alone. A part is now at least as long as its request so far, up to 1 KiB.
The cost is that up to 1 KiB of pipelined requests after a body can run in one time slice.

Test: `HttpLimitsTest.passesBodyOfEmptyLinesInFewParts`. Script: `blank-lines-stall-status`.

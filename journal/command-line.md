# The launcher and the command line

## Start-up time

The goal for `status` is 0.5 s. All figures here are from Java 17 on a 32-core machine with a load average of 35 to
55, so they compare options and say little about an idle machine.

| option | `status`, three runs | decision |
| --- | --- | --- |
| C1 only, serial collector | 1.95, 1.93, 1.58 s | the starting point |
| with a dynamic class archive, written when a first command exits | 0.81, 0.87, 0.96 s; 3.8 s for the run that writes it | rejected |
| with a static class archive from a training run | not timed | chosen |

The dynamic archive leaves out picocli, whose class files are too old for it, and warns about that on standard output.
It also makes a real command's exit depend on the dump, and holds only what that one command loaded. The static archive
is written by a separate process, and has the server's classes too. Training and dump took 15 s, so a checkout keeps
the class list between builds and repeats only the dump.

The class loading log of `status` later showed a quarter of its time in Logback, which Netty's thread factory and address formatting
started, a fifth in Jackson and a quarter in picocli. Each row compares three alternating runs, in seconds, at a load average of 21 to 25.

| change | `--dir`, before and after | `--servers`, before and after |
| --- | --- | --- |
| No Netty class in the status client; Jackson loads during the requests; one read of the configuration; no relocation of the class archive (not timed separately) | 0.51-0.65, 0.44-0.49 | 0.59-0.60, 0.54-0.62 |
| Logback configured in Java, without the XML parser | 0.47-0.58, 0.49-0.50 | 0.57-0.64, 0.56-0.59 |
| picocli without closures and SQL converters (five runs; rejected) | 0.49-0.54, 0.47-0.56 | |
| Jackson loads while picocli parses (load average 165) | 0.60-0.63, 0.53-0.58 | 0.64-0.74, 0.62-0.68 |

In that last series, 0.1.0 took 0.71-0.78 and 0.78-0.86 s. `--servers` stays slower, because it starts the Java client to learn the HTTP ports.

## The SLF4J notice

A project with only the client printed "No SLF4J providers were found". The client's own loggers were already lazy, but Netty probes
SLF4J whenever it is on the class path. A no-op provider or a global Netty setting would override the application's choice, so the
client dropped the dependency, and its four messages go to `System.Logger`.

## The launcher's build

A first build took 84 s with Error Prone and Spotless, and 36 s without them, class archive included (one run each).
It has its own output directory: otherwise `mvn verify` would find the classes current and never lint them.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| `cluster up` on ports that another cluster held reported success, because that cluster answered `/readyz`. Commands for the new directory then addressed the other cluster | a test that expected "address in use" | start-up, `status` and clients of a local cluster check the cluster ID |
| `FENCELOG_SERVERS` overrode an explicit `--dir` | reading the code for the manual | options precede variables |
| A debited transfer whose credit shard was down exited with 1, so a script that retries failures would pay twice | listing the exit codes | exit code 4 and `creditPending` |
| In the C locale the JVM replaces non-ASCII bytes of an argument, which changes a key or a payload | reading `append` | the launcher sets a UTF-8 locale; invalid UTF-8 is refused |
| With a 64 GB heap limit, ZGC printed a warning to standard output, before the result of `bench --json` | running `bench` | JVM warnings go to standard error; the load generator uses Shenandoah |

# Large records and pages

Everything was tuned for 128-byte transfers. `benchmarks/large-inputs/run` times the largest records and full pages through each
interface, on one node. Seconds, from one run each on a busy machine:

| | 100 records of 1 MiB | after | 500,000 records of 128 bytes | after |
| --- | --- | --- | --- | --- |
| Java append; read | 0.87; 0.58 | | 0.83; 0.55 | |
| HTTP append, one `curl` each; read | 3.3; 0.81 | | not timed; 1.1 | |
| `fencelog read` | 6.6 | 3.3 | 7.9 | 3.0 |
| `fencelog read --json` | 6.8 | 1.6 | 8.0 | 2.7 |
| `fencelog tail` | 6.3 | 3.2 | not timed | 2.9 |
| `fencelog tail --json` | 8.1 | 2.5 | not timed | 3.5 |

The command line was over ten times slower than Java. It formatted each record both as text and as JSON, `tail` wrote each line
separately, and `read` held its whole output in memory. Both now print page by page.

Text still took 5 to 6 s for the large records, because a regular expression checked each character. A loop over `Character.getType` replaced it.
The rest is probably the launcher's choice of the C1 compiler alone, which shortens every other command.

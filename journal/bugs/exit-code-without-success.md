# Commands exited with 0 without having succeeded

A model found both cases, by an independent test of the clients.

**A key or payload that starts with `-h` or `-V`.** Picocli read it as a cluster of short options, printed the help or the version, and `append` exited with 0
without sending. Clusters of short options are now off, so such an argument is an unknown option. That alone still passed a payload of exactly `-h`, so a help
option beside any other argument now prints the help and exits with 2. `append -h` alone cannot be told from a request for help; `--` ends the options.

**Output that cannot be written.** `PrintStream` swallows write errors, so `read`, `tail`, `ledger audit` and `ledger balance` exited with 0 after a truncated
export. `Output` now checks the stream after every result and page. A write or `resolve` keeps the exit code of its outcome and repeats the outcome on
standard error, because 1 would invite a second payment. `PrintStream` does not reveal the cause, so `tail` into a closed pipe now ends with 1 too.

`ExitCodeTest` shows both, as do `tools/reproductions/run cli-append-exits-0-without-sending` and `cli-export-exits-0-after-write-error`.

# A signal to a pipeline missed its reader

**Found by** an independent tester (a model), area `client fixes`, as the rest of [an earlier fix](quit-signal-commits-replace.md).

**How it showed.** The signal ended the writer, and the reader applied the truncated input: `unsuppress-users` after SIGQUIT, process 1 after SIGQUIT, and process 1 after any signal during the launcher's start.

**Cause.** `unsuppress-users` lacked `-Xrs`. As process 1, a JVM either handles SIGQUIT by printing its threads, or has no handler, so that the kernel discards the signal. The launcher had no handlers either.
The search for the same mistake found that Bash ignores SIGQUIT in any process, and also a SIGINT after which its child exits normally.

**Fix.** The launcher sets traps first. As process 1 it stays the parent of the three commands that read users from a pipe, and exits on a signal, at which the kernel kills the JVM. No other command reads data from standard input.

**Rejected.** A handler in Java: the JVM refuses one for SIGQUIT without `-Xrs`, and for all of these signals with it.

**Limits.** A signal in the milliseconds before Bash runs the script's first lines is still lost, if it is SIGQUIT or goes to process 1. To the reader, that is a writer that failed alone.

**Cost.** One more shell as process 1. A signal during the launcher's start gives the exit status 128 plus its number, once the current step has ended.

**Tests.** In `ImportArrivalTest`: `signalAbortsEachCommandThatReadsAPipe`, `signalBeforeTheStartOfTheJvmEndsTheLauncher` and `processOneImportsAPipeAndReportsItsExitStatus`. The cases of process 1 are skipped where `unshare --pid` is not permitted.

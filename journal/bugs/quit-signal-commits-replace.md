# SIGQUIT to a pipeline committed a partial replace

Found by an independent tester (a model), area `client-fixes2`. It is the rest of [the interrupted pipeline](interrupted-pipeline-commits.md), and 69a9d54 shows it too.

**How it showed.** After Ctrl-\, `PROGRAM | orthant import - --replace` replaced the tag by the users read so far, every time.

**Cause.** The signal ends the writer, but a JVM only prints its threads. The reader saw a normal end of input, and no shutdown.

**Fix.** The launcher gives `import` and `delete-users` the option `-Xrs`, so each signal has its default effect. These commands have no shutdown hook to lose.

**A regression of that fix.** An independent tester (a model), area `last-client-fixes2`, ran the command as process 1, as a container does. The kernel discards that process's signals if they have no handler,
so SIGINT and SIGTERM then committed a partial replace. Process 1 no longer gets the option. Only the tester's script checks that, since it needs a PID namespace.
Eleven of twelve attempts then held. The other was the first after a build, so the signal probably reached the launcher, which as process 1 ignores it too.

**Limits.** SIGQUIT still did not end process 1, or `unsuppress-users`, until [a later fix](signal-misses-pipe-reader.md). A Java program that passes `System.in` to the client needs that option itself, since the JVM reserves SIGQUIT otherwise.

**Test.** `ImportArrivalTest.quitSignalAbortsAReplaceFromAPipe`.

# One JVM in nine was slow

**Problem.** Runs of one commit differed by more than the host's noise explained. A count waits for its slowest node, so one bad
JVM sets the latency of a cluster, and 200 nodes always include some.

**Finding it.** Profiles had always been summed over the nodes. In one by node, eight had 98 to 137 samples in the scatter loop. The
ninth had 247, and 227 more in `Unsafe.getCharUnaligned`. In another start, a node spent a third of its evaluation in
`Unsafe.putIntUnaligned`. The compiler's log showed that the loop is compiled once, in the first seconds, and never again.

**Cause.** The JDK forces every layer of a segment access inline except the last, the overload that takes a byte order. Whether
C2 inlines that one then depends on the profile that its caller has at that moment, which is a race with the other compilations
of the start-up. This explanation fits the log; the inlining decision itself was not printed.

| Option | Result |
|---|---|
| `CompileCommand=inline` for those methods (chosen) | The next start had 90 to 108 samples on all nine nodes |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation`, to rule out deoptimization | The cluster saturated at 693 counts/s |

**Wrong guess.** The late recompilations of `scatter` in the log were those of an overload with the same name.

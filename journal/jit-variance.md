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

## A trap that never recompiles

**Problem.** In a profile of `local` on an overloaded machine, one JVM of nine spent 0.2 to 1.1 cores in `UncommonTrapBlob` under `TagWriter.editTag`,
for the last 110 s of the run. On `compact`, one of 12 did the same under `TagEditor.copyBlock` for a whole first load.

**Probable cause.** C2 sums the decompilations of all methods that it inlines. From half of `PerMethodRecompilationCutoff` on, it emits traps whose action is
"none" (`Compile::too_many_recompiles`). A branch that is first taken later then deoptimizes its frame every time. The trap's action was not logged.

**Decision.** Both recompilation cutoffs are unlimited. The 15 JVMs of five later runs had at most 0.2 s of traps per run. That is weak evidence for an event
that hit one JVM in ten, and it was not reproduced on purpose.

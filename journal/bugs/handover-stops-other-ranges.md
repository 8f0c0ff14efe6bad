# The handover of an anchor stops ranges that have no absent voter

An independent tester (a model), area `upgrade`, found it by reading the [handover](../anchor-handover.md), and wrote two scripts for five real processes. No release had it. In both, C is down briefly while B gets SIGTERM and hands its anchor to D, and nothing reboots.

1. D crashes and B starts. B's ranges with D refuse writes, although they have two intact replicas and never had C.
2. D is down when B starts, so the ranges without D admit B's temporary incarnation. E fails, and they still serve. Then D returns the anchor, and they stop.

**Cause.** An anchor belongs to a node, but the design was reasoned for one range, and its scenarios had the same voters in all ranges. The random runs require service only after the faults of such a round have ended.

**Fix.** B hands over only if every one of its ranges has exactly C and D as its other voters (`SilentVoterHandler.sharesAllRangesWith`). Otherwise it demotes C, as 0.4.0 did.
That prevents both cases, but B can still get a replica under its temporary incarnation. So it also discards a returned anchor if a range that names the temporary incarnation has a silent voter (`AnchorReclaim.needsCurrentIncarnation`).

**Rejected: discarding the anchor after any admission.** If C is down when D returns, the old ranges would wait for C, although the new range could admit the old incarnation at once.

**Cost.** With more than three nodes, most such stops demote again, so [the range waits for B even if C returns first](demotion-stops-running-majority.md), and a disk that is lost during the demotion needs `orthant recover`.
The [silent loss](demotion-opens-two-voter-loss.md) stays closed by its own rule. A handover for only some ranges needs an incarnation per range, which was not tried.

**What remains.** Both need a replica that was moved to B between its start and the anchor's return. A voter of that range that failed less than 3 s before the return is not silent yet, so the range waits for it.
And if the anchor is discarded while C is down, B's older ranges wait for C.

**Tests.** `AnchorOfSeveralRangesScenarioTest`. Three of its five cases failed without the fix: one per script, and one for the moved replica. The second script's case passed at first, because the holder admitted B before it got B's request; the test now has C down at that time.
Both scripts pass on real processes with the fix, and so do the seeds 1 to 200.

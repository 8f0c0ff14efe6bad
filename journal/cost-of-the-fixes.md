# What the correctness fixes cost

[docs/performance.md](../docs/performance.md#counts-and-updates) has the command and the runs: 69a9d54 against fa90885 on `local`, alternating on an idle machine.
All 732,000 answers were checked, and none was wrong.

| Median of three runs | Change |
|---|---|
| First load | None |
| Count p50 and p99 at 1,000/s | 1.7 and 3.3 times |
| Update p99 beside those counts | 2.5 times |
| CPU at that rate | 17% more |
| CPU for updates alone | 30% more |
| Saturated rate of counts | 6% less; the ranges of the runs nearly touch |

No single fix has been shown to cause this. Three nodes with a quarter of the users show no difference, and nine nodes with half of them gave only noise,
but both ran on a busy machine. Since updates alone cost more too, the reservations of read memory cannot be the only cause.

The measurement of 0.1.0 that this one replaced: it loaded in 80 to 97 s, had a count p99 of 55 to 129 ms, and saturated at 1,597 to 2,021 counts/s.
Commit 218c51d reached 1.48 times that rate, against a goal of 2.

# One client's samples timed out the counts of others

Found by an independent tester (a model), area `large-cluster`.

Four counts of 330 `SAMPLE` terms raised another client's p99 from 0.05 s to 5 s.

**Cause.** A cheap job shares batches, frames and passes, whose jobs all end together. The class depended on the distinct tags alone, so samples and repeated tags were free.

**Fix.** Every occurrence of a term counts, and a sample counts as 60 tags, the ratio of the evaluator's costs per tile. The limit stays at 128.

**Cost.** A request with three samples, or two and more than a few tags, runs in the class `bulk`, even if its audience is small.

**Test.** `QueryCostTest`.

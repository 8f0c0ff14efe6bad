# The simulator's check for one fault ran during two

The simulator reported it, with seed 2928 at commit fa90885: a count took over 1 s after the leader of a freshly split range had paused. The split was the first suspect, and is not the cause.

**Cause.** An earlier phase had slowed the disk of n1 for 0.2 s. An fsync that began then, at 1.96 s, ended at 4.52 s. So n1 had missed several splits, and had no replica of two ranges when n2 paused
at 4.44 s. Those ranges had one replica of three, and served again after the election timeout and a snapshot. No fix of the product can bound that by a second, since it includes the transfer of a range.

The check is documented to start from a fully replicated cluster, but did not wait for one.

**Fix.** If a run has injected a fault before that check, it now waits for full replication first. The random time under load that follows is unchanged, so a replica that lags without a fault still counts.

**Test.** `SplitScenarioTest.countTakesUnderASecondWhenTheLeaderOfANewRangePauses` pauses the leader at seven instants of a split. It needed no change of the product.

**The same with slow links.** The first model of a bandwidth limit kept the arrival times of queued messages when the fault ended, so a link stayed 10 s behind. Two of 3,000 seeds then failed this check.
The queue now drains when the limit is lifted.

# Leaders flooded a follower that was short of memory

Found by a developer (a model) in the soak test, while other programs took a third of its six cores.

**How it showed.** Three nodes took 40 updates and 200 counts per second with 2.7 cores. After other programs had slowed the checkpoints, they used 3.8 cores and completed 3 updates per second, until the test gave up after three minutes.

| In 30 s, all nodes | Before the overload | During it |
|---|---|---|
| Sent on the replication lane | 0.26 GB | 5.6 GB |
| Written to the log of the slowest node | 100 MB | 5 MB |
| Checkpoints that it finished | 14 | 0 |
| Retries of refused parts of updates | 50 | 177,000 |

**Cause.** A follower drops appends while its unsaved entries fill their share of the heap. Each heartbeat revealed the gap, and the leader sent its whole window of 4 MiB again: 40 MB/s per range.
Decoding that runs on the event loop, ahead of the checkpoints that would release the memory. A catch-up append also counts as bulk, so a follower could drop it for as long as it had room only for small ones.

**Fix.** Each rejection halves the member's window, down to 4 KiB or one entry, and each acknowledged entry doubles it. Appends are no larger than the window.

**Cost.** After repeated losses, a catch-up takes up to ten more round trips. One loss leaves 2 MiB.

**Limits.** By their size, about a quarter of those bytes were the retries of refused parts, each up to ten times a second. They are unchanged.
The test's client also repeated a save that kept timing out, so this was [one of several amplifiers](../recorded-stalls.md#the-soak).

**Test.** `SendWindowTest`. Without the fix, one range repeated 52 MB in a second, and a follower that took only small appends got no entry.

Superseded by [forced-recovery.md](../forced-recovery.md).

# A rebuilt replica fetched an abandoned history again and again

The simulator found it, with seed 7234 at commit fa90885.

**How it showed.** After `--accept-data-loss`, one replica was not in sync 90 s after the last fault. Its node logged "it will be rebuilt" four times a second.

**Cause.** Any replica answers `ReplicaMissing` with an offer of its image, so that a range without a leader can elect one. A replaced node had returned with a history that the range had abandoned, and
kept its replica, as it must without the option. It sent messages every 50 ms, and the leader every 100 ms, so its offer came first. The new replica then met the leader, was discarded for the conflict,
and was missing again.

**Fix.** For a second after an append for a missing or recovering replica, only the sender of that append can create it.

Comparing the senders' terms was rejected: the old replica learns the new term from any response to its pre-vote. Silencing a replica that has diverged was too: it diverges only once a member
has answered its query, and a cut link prevents that.

**Cost.** When a leader fails, a member without a replica takes another node's image up to a second after the last append, which is about the election timeout.

**Test.** `AbandonedHistoryScenarioTest.replacedNodeDoesNotKeepAnEmptyOneOutOfSync`.

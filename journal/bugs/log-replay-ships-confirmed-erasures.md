# A log replay after a recovery wrote confirmed erasures again

Found by an independent tester (a model), area `backup`.

After an `orthant recover` that kept all writes, the backups from before it were refused, or their restore omitted users who had been deleted and added again.

**Cause.** A replica can lead while it still replays its log. `ErasureShipper` read that view, in which an old erasure is pending until the replay reaches its confirmation, and wrote it under the new cluster ID. There
it counts as later than every earlier backup, and the erasures that no poll saw form a hole in the sequences.

**Fix.** A leader writes erasures only once it has applied an entry of its own term. The same holds for the steps that the shipper proposes, and for `LostErasures`, which read the same stale view.

The flush of an orderly stop cannot use that condition: it follows the transfer of the leaderships, so it runs on followers. It skips a replica whose applied configuration lacks its replica ID. A recovery assigns new
IDs in its last entry, so this also covers a follower that lagged before the recovery.

**Cost.** A new leader's first file waits for its replay. An erasure that was written but not yet confirmed when the recovery began is still written again under the new ID.

**Failed attempts.** In the simulator, large entries did not prolong the replay, because a checkpoint had saved them. Saves of tags on slow workers do.

**Test.** `ErasureShipperScenarioTest`.

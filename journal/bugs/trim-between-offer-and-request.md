# A checkpoint right after a snapshot's offer forced a second transfer

Found by `RebuildUnderLoadTest`, after [another fix](replaced-node-returns.md) had shifted its timing by some milliseconds.

**How it showed.** The leader offered the image at index 27, and trimmed its log to 48 before the first chunk request arrived, 1 ms later. The member fetched that image, and then needed another. No data was at risk.

**Cause.** The hold on the entries after an image began with the first chunk request.

**Fix.** It begins with the offer, and ends after 200 ms unless a request follows.

**Cost.** While a member declines offers, the leader may write trimmed entries to a temporary file that nobody reads.

**Test.** Five cases of `RebuildUnderLoadTest` failed without it, and are unchanged. They meet the race only through their timing.

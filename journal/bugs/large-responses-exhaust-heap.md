# A large response ended its node, and each retry the next

**Found by** independent testers (models), areas `review` and `access`.

## How it showed

- A crosstab of 80,000 cells as CSV, with one label of 5,703 characters, ended its entry node with `OutOfMemoryError`. The body had 460 MB.
- One update of 9 MB whose million increments overflowed in a tag with a long name ended all three nodes.

## Cause

Endpoints reserved a constant per cell or pair, and a body was charged only after it existed. That of a write was never charged.

The testers blamed the second case on the entry node and the client's retries. With the response fixed, all three nodes still exited at once. A class histogram showed the other cause:
every replica built one update per overflowed pair while it applied the entry, each with the tag's name, and then a map of all pairs.

## Fix

`ResultEncoder` encodes every result:

| Body | Way |
|---|---|
| Up to 256 KiB | At once, as before |
| JSON of a read that fits the pool `http_bodies` | Measured without storing it, reserved, and then encoded into an array of that size |
| Larger JSON, any larger CSV, and any larger response to a write | Streamed by `EncoderStream`, whose encoder waits for the client after each 64 KiB. A read reserves the size of its result as JSON, up to the pool |

The lists of overflows and of unknown users are views of the encoded batches (`PairList`), so the response of a write holds no more than its request. They stay complete.
`UserValues.takeOverflows` groups the pairs by tag, and `OverflowRanks` matches them in sorted lists. The ranks that a range stores are the same as before.

A buffer that reserves as it grows was the plan. Concurrent responses could each hold a part of the pool and all get 429, and a body above the pool would have needed 413.

## Cost

JSON of a read above 256 KiB is encoded twice, but no longer on the connection's thread. A streamed body has no `Content-Length`. A list of over 10,000 overflows is not sorted.

In three alternating runs on a busy machine, the median of a page of a million IDs was 74, 74 and 86 ms on 0.4.0, and 69, 65 and 58 ms now. That of a count over HTTP was 0.37, 0.54 and 0.48 ms, and 0.51, 0.41 and 0.54 ms.

## Tests

`ResultEncoderTest` and `OverflowsTest` test the new code. `OverflowRanksTest.theOverflowsOfARangeDoNotRepeatTheTagForEachPair` failed before the fix.

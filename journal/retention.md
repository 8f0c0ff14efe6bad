# Drops by prefix, and retention rules

Daily tags never expired, and each drop was a staged commit of its own.

## The time of a tag's last add

A new rule must also drop tags that were idle before it, so every tag needs a time in every range, always. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Times only for the tags under a rule | A rule of 90 days would drop nothing for 90 days |
| A map in the range's image | A second look-up per update, and 60,000 names in the log at each checkpoint |
| The checkpoint that last saved the tag | Removals would count, and replicas would differ |
| **Four bytes of the directory entry, and a varint in the segment record** | An add already writes that cache line |

The entry was full, so the rewrite position shrank to 48 bits. An add without users changes nothing that a checkpoint saves, so it logs an edit that does nothing.
[suppression.md](suppression.md#costs) has the cost per update, which is below the noise.

## The clock

With wall clocks, "every range confirms" is no protection: one node can lead all ranges that have a tag. So the time is the range's own clock, which already expired
producers. It is the sum of the monotonic time that leaders put into their entries. Two changes were needed:

- An idle range advanced it every 10 minutes, which a drop within 60 s does not allow. It now does so every 10 s, for one small entry per range.
- A step of over 20 s counts as 0, so a jump of the monotonic clock drops nothing either. A test that had paused a node for 26 hours to expire a producer now runs it for 26 hours.

The price is that downtime does not count, and that an election loses up to 10 s. Both only delay a drop.

## The race with an add

A scan followed by an ordinary drop would lose an add between the two. So each range counts the targets that are not idle in the entry that stages the drop, and
the coordinator commits only if the sum is 0. A later add goes to the staged copy and survives. Before the commit it also fetches the rules from the controller,
since a leader that is cut off from it would otherwise apply a deleted rule for as long as the cut lasts.

A scan reads names and times, never members, and the next one waits until a tag can expire, between 5 s and 10 minutes.

## Costs

`benchmarks/write-operations`, three nodes, four ranges at the start, at a load average of 24 to 55 on 32 cores. Medians of five runs and their ranges, in ms.

| Operation | Integer IDs | UUIDs |
|---|---|---|
| Drop 1 tag by prefix | 46 (44-81) | 64 (42-70) |
| Drop 2,000 by prefix | 74 (71-125) | 112 (91-200) |
| Drop 1 by list | 40 (33-50) | 84 (66-91) |
| Drop 2,000 by list | 100 (75-124) | 90 (79-107) |
| From a new rule to the drop of 1 tag | 886 (749-16,003) | 878 (853-924) |
| Of 2,000 | 669 (619-12,765) | 542 (455-649) |
| Of 20,000 | 2,262 (1,263-2,584) | 1,918 (1,373-2,217) |

Up to 1 s of a rule's time is the wait for the next poll. The two slow runs fit a lost clock period of 10 s and a pause of 5 s, but I did not check for an election.

So 2,000 tags take 1.1 to 2.6 times as long as one, not the same time. `dropped_count` first came from a listing, which counts every tag's members and loads the evicted ones.
It now uses the scan of names, beside the staging. I expected that to close the gap, and it did not show above the noise, on resident tags of 1,000 users.
Medians of nine runs, in three alternating rounds:

| Drop by prefix | 1 tag | 2,000 tags |
|---|---|---|
| With the listing | 40, 27, 21 | 61, 39, 38 |
| With the scan | 36, 16, 23 | 50, 33, 59 |

# A model of the staged commit

## Problem

Two saves of one tag left a mixture for good, and an interrupted one was counted with status 200. The replacement, a staged
commit, has five steps, a watermark and a read rule. Random simulation had missed the original fault, so the protocol was
explored exhaustively before it was built.

## The model

`StagedCommitModel` in `testkit` searches all states of two ranges, two tags, two or three operations, one plain add and one query.

- A message that was sent may arrive at any later time, any number of times. That covers late duplicates with no queue in the state.
- An open operation may abort in every state, which is all that a dying coordinator can cause.
- A tag's content is its *lineage*: the original tag and the IDs of the saves that derived it. Two ranges with the same last ID
  but different inputs therefore differ.
- An entry is first applied and then acknowledged. In between a query may read either version, as from a lagging follower.
- The query reads the two ranges at any two times, and repeats with what it has learned.

It checks that an answer has one lineage, that idle ranges equal the serial execution in ID order, that an add survives unless a
later commit replaces it, that no staged copy leaks, and that a query's second attempt answers if the operations stand still.

## Results

`a=b` saves a from b, and `a=-` drops a. With all rules, no scenario has a violation.

| Scenario | States |
|---|---|
| `a=a`, `a=a` | 55,594 |
| `a=b`, `b=a` | 134,298 |
| `a=a`, `a=-` | 174,064 |
| `b=a`, `a=-` | 133,342 |
| `a=b`, `b=-` | 108,704 |

Each takes about a second. Three operations (`a=a`, `a=b`, `a=-`) have 17,196,469 states and no violation
either; that search took 255 s, so it was run once and is not a test.

| Rule removed | What goes wrong |
|---|---|
| Conflicting operations run in turn | The ranges have equal IDs and different contents, which no query can detect. A drop of a save's source suffices |
| Commit after all stages | A query meets a committed ID and finds no staged copy |
| A step counts once it is acknowledged, not applied | A lagging follower serves a version from before a "completed" operation |
| A duplicate does not stage again | It erases an add that was acknowledged after the commit |
| Updates reach both copies | The switch loses an add |
| IDs up to the watermark are refused | A late duplicate stages a copy that nothing deletes |
| A drop leaves a tombstone | Half of the tag is counted |
| A query compares IDs | Half of each version is counted |
| A query compares watermarks | See below |
| A query reads staged copies | It is blocked for as long as the operation is |
| A repeated query carries the watermark that it saw | It is blocked while one range lacks the watermark |

## What the model changed

The first design said that IDs below the watermark are ignored in comparisons and deleted. That is wrong, with a single save:

1. A query reads range A.
2. The save runs and completes, and range B learns the watermark.
3. The query reads range B, ignores the save's ID, and adds the old half to the new one.

So a query ignores an ID only up to the *lowest* watermark of its ranges, or up to one that it knew before the attempt began. An
export cannot repeat what it has sent, and a deleted ID might have been one of its tags. Ranges therefore keep two numbers: what is
complete, and, far behind it, what they have deleted. The flaw was suspected while writing the query's state down; the search
confirms it within 1,069 states.

## Not modelled

Splits, a replace that stages its members in several entries, known users, and the check for unknown tags. `TagVersionsInReadsTest`
and the simulator cover them on the real code.

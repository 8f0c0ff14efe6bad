# Breakdowns over long names ended nodes, or never fitted a message

**Found by** an independent tester (a model), area `review`.

## How it showed

Three concurrent requests for the top 10 of 240,000 tags with names of 250 bytes ended nodes of 512 MiB. With 420,000 such tags, a breakdown through a node without a replica got 504 after its whole timeout.

## Cause

Each node of the reduction tree built one list of all names, and copied it several times; the entry node made a string of each. The leases assumed 30 bytes per tag.
A list above 96 MiB exceeded the frame limit, which looked like a failed node, so it was evaluated again and again.

## Fix

`TagReport` reads the pinned versions in pages, with the fields that a listing already had, and keeps only the best rows between them. A page with the longest names takes a 64th of the heap: 31,000 tags
with 512 MiB, and 126,000 with 2 GiB. Evaluators of 0.4.0 serve such pages too.

A result without `top` must hold its rows. If they outgrow the lease, the query starts again with a quarter of the heap, which holds all names that fit one node, and gets 413 beyond that.

The testers proposed leases by the bytes of the names, with 413 above the frame limit. That refuses a top 10 that pages answer, and needs a lease on each inner node of the tree, which could deadlock.

## Cost

Each page evaluates the audience again, and takes a round trip through the tree. A breakdown that fits one page, or whose pruned pass does, is unchanged, except that a `base` with `top` is now counted only in the
candidates, after a second pass.

Median milliseconds of three alternating runs on a busy machine, for 200,000 tied tags on one node of 1 GiB, which makes four pages:

| Breakdown | 0.4.0 | Now |
|---|---|---|
| Top 10 | 156, 152, 119 | 187, 180, 164 |
| All rows, with the [second encoding](large-responses-exhaust-heap.md) | 96, 90, 97 | 153, 165, 115 |

## Test

`PagedBreakdownTest` compares three pages with a model, and bounds the size of the replies.

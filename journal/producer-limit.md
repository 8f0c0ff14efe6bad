# A full producer table

## Problem

One client that sent a new `producer_id` with each request filled a range's table of 100,000 producers. For 25 hours the range
then answered every new producer with `BUSY`, which the coordinator retries until the timeout. Each run of `orthant drop`, `save`
or `delete-users` is a new producer, and so is each node's own pool after a restart. An operator could not even delete a user, and
no error said why.

## Options

| Option | Verdict |
|---|---|
| Evict the oldest producer | No. Its retry would apply twice, or after a later request: a wrong answer instead of an error |
| Apply drops and deletions without recording their producer | No. A delayed duplicate would erase adds that were acknowledged after it |
| A quota per token | No. A cluster without tokens has one principal, and the ranges would have to store principals |
| The clients repeat a refused deletion without a producer | No. Their hedges and retries would then no longer be deduplicated |
| Reserves above the limit, and a final outcome (kept) | Updates stop at 100,000, saves, drops and deletions at 110,000, and the nodes' own producers at 120,000 |

The second reserve is for the client that wastes its IDs on deletions: a request without `producer_id` still works then. The limit
on the heap of all tables has the same two reserves. The refusal is 413, which no client retries; 429 would promise that a retry
within seconds can succeed.

## What the format change nearly broke

The first plan derived the limit from the write when it applies. That changes the meaning of old log entries: a deletion that
version 1 refused would apply on replay, but only on replicas that had not checkpointed it. So the leader writes the limit into
the entry, and an entry of version 1 decodes with 100,000.

`log-end` embedded the log's version and was compared byte for byte, so raising the version would have made every existing marker
look damaged. It now has a version of its own.

`ProducerLimitTest` fills a table in the simulator, restarts the node, and checks each of the three limits in 3 s.

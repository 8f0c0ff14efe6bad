# Kafka ingest

## Problem

After a crash or rebalance the next consumer replays from the committed offset, in batches with other bounds, and the
previous consumer may still have a request in flight. Neither may re-add a user whom a later record removed.

## Options

| Sequence of a partition's producer | Late write | Replay |
|---|---|---|
| A new producer ID per process | applies, so order is lost | goes back in time |
| Group generation, then a counter | refused | goes back in time briefly; breaks when a deleted group restarts its generation |
| The offset of the request's last record (chosen) | refused | ignored |

Only the last was built. Its argument: a request starts where acknowledged ones end, so a range that has seen sequence `s`
holds all its updates through offset `s`, whoever sent them. A 409 is therefore a success, provided that all other parts of
the request are durable, which the coordinator had to be changed to guarantee. The producer ID includes the topic's ID,
since a recreated topic restarts its offsets. The cost is that rewinding a group applies nothing; a replay needs a new group.

## Wrong guesses

- A benchmark run ended 3,512 records short, which looked like loss in the consumer. The committed offsets were short by
  the same number, and the run had stalled for about the producer's delivery timeout, so the likely cause was the test's producer,
  which ignored send errors on a new topic. It now keeps one request in flight and fails on any error.
- A backlog of 500,000 records was meant to hide latency. It made 17 collections of 55 to 207 ms in a run of 6 million
  records, so it is now 160,000.

## Speed

One process with its start-up, 8 partitions, 10 million records of one pair, nine nodes with 2^24 users on a shared 32-core
machine: 470,000, 400,000 and 550,000 updates/s at a load average of 50. With requests encoded off the consumer's thread, the
flat delta on the nodes and a load average of 30: 590,000, 650,000 and 860,000. The three causes were not measured apart.

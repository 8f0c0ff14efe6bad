# The analyst workload and 10 million updates/s on 12 machines

## The questions, written before the run

1. Does `analyst-quarter` answer 3,000 counts/s across a network, through faults, and beside a refresh of its tags?
2. Does `compact` take 10 million updated pairs per second?

On one machine, three nodes hold every range, so no count or update crosses replica groups, and the load generator takes the nodes' cores.
Both profiles are defined on 12 machines of 8 cores and 32 GiB. Six further machines generate the data and the load.

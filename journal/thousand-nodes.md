# 1,000 real nodes

## The question, written before the run

Do 1,000 nodes with TLS and tokens survive a sudden start, an overload, the loss of a zone and a restart of all, with bounded connections?
Release 0.3.0 [collapsed](reproducing-the-collapse.md) at the first of these. Its fixes hold in the simulator, whose costs of cold code are guesses, and one machine of 32 cores runs at most 50 processes.
The smallest cluster that holds 1,000 JVMs and the data is the `wide` profile: 25 nodes on each of 40 machines of 8 cores and 32 GiB, and 6 machines for the load.

The question of the second run, written before it: with the fixes below, do the connections stay bounded at a sudden start, and what does the cluster then carry?

# Repeated chunk requests filled a slow link, and no rebuild ended

Found by a developer (a model) while adding slow links to the simulator, by reading. Random runs do not show it, since their files are far smaller than a chunk.

**How it showed.** In simulated time, four ranges of about 4 MB moved to one node over 25 Mbit/s. None had arrived after 90 s. On real processes at 20 Mbit/s, a node had stored 6 of 42 MiB after 70 s; with the fix it is in sync after 31 s.

**Cause.** A receiver repeated a request after 0.5 s, and each repetition was answered with the whole MiB. Four chunks take 1.3 s on that link, so each was sent several times, which made the next ones
later still. After 3.5 s the transfers failed and began anew, behind the same queue.

**Fix.** After 0.5 s the receiver sends a probe, a request with a negative offset, which every release answers without bytes. Responses keep their order, so it repeats the request only if the probe's answer
overtakes the chunk. A chunk of any transfer from the same node also restarts the timeout of the others.

A longer retry interval was rejected: it only moves the threshold, and delays every recovery from a lost message.

**Cost.** A lost chunk is requested again one round trip later than before. No message changes.

**Test.** `SlowLinkTest.concurrentTransfersFetchEachChunkOnce`.

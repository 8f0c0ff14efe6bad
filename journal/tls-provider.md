# The TLS provider of nodes

**Problem.** At commit 999bbb2, TLS and tokens raised the nodes' CPU on `local` from 23.6 to 25.6 cores, and the count p99 from 151 to
261 ms. HTTP explains only 13 µs per count ([http-server.md](http-server.md)). The rest is presumably the tens of thousands of small
frames per second between nodes, each a TLS record.

**Decision.** Nodes ship `netty-tcnative-boringssl-static` (9373993). Netty uses it where it loads, and otherwise the JDK. Clients
keep the JDK's provider, so that they need no native library.

**Result.** At commit 49c76b0, two pairs of runs took 17.0 and 17.3 cores without TLS, and 18.1 and 17.4 with it. The write path halved
its frames in between, and the two providers were not compared on one commit, so the provider's own gain is unknown.

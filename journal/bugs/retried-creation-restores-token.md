# A retried creation restored a revoked token

The simulator found it, with seed 8927 at commit 003cfac3.

**How it showed.** A revocation failed with `internal: the token is still valid`, and the name was listed again.

**Cause.** A creation was applied, its reply was lost, and another request revoked the token. The next controller refused the creation's fencing token, so the node prepared it again.
It found the name free, and stored the same hash as valid. Only the gossip of recent revocations still refused that token, and it keeps 256.

**Wrong guesses.** The run also damaged a segment, and the error blames lost entries, but none were lost. A race on `revokedHash` was the second guess; that value was right.

**Fix.** A repeated preparation writes nothing if the name has had a new token since the first one. The creation succeeds if that token is its own, and gets `conflict` otherwise.
Looking for the hash among the name's earlier revocations would have covered only the last 32.

**Elsewhere.** A repeated revocation can revoke a newer token of the name, which the manual states. Requests that bring their own fencing token, as the clients' do, are never prepared again.

**Cost.** None.

**Test.** `TokenScenarioTest.creationWhoseReplyIsLostDoesNotUndoARevocation` failed without the fix.

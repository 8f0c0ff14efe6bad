# Revoking `bootstrap` during its replacement reported success

**Found by** an independent tester (a model), area `operator`.

**How it showed.** One of three nodes had restarted with a new `admin-token`. A revocation there returned no pending node, and the other two still accepted the old token.

**Cause.** A node revokes the hash of its own bootstrap token, and knew nothing of the others'.

**Fix.** The greeting that carries revocations also has the first 64 bits of the sender's bootstrap hash. A node sends it before it confirms a revocation, and is listed as pending while that hash is not revoked.
Revoking every node's token would lock out an operator who revokes the old one through a node that still has it, and no node knows which is older.

**Second fix.** A revocation through a restarted node still left the old token valid on the others. A node now stores the hashes of its last 8 bootstrap tokens in `bootstrap-hashes`, and revokes all of them.

Sparing the new token there was rejected. The node cannot tell a replacement in progress from a finished one while a peer is down, and a retry would revoke the new token anyway.

**Cost and what remains.** One optional field, and one small file; nodes of the previous release are not listed. A node that never ran this version with the old token only lists its holders as pending.

**Test.** `BootstrapReplacementScenarioTest`. `revocationThroughARestartedNodeRevokesTheOldToken` failed without the second fix. The two tests of pending nodes now revoke through a node that never had the other token.

# Revoking `bootstrap` during its replacement reported success

**Found by** an independent tester (a model), area `operator`.

**How it showed.** One of three nodes had restarted with a new `admin-token`. A revocation there returned no pending node, and the other two still accepted the old token.

**Cause.** A node revokes the hash of its own bootstrap token, and knew nothing of the others'.

**Fix.** The greeting that carries revocations also has the first 64 bits of the sender's bootstrap hash. A node sends it before it confirms a revocation, and is listed as pending while that hash is not revoked.
Revoking every node's token would lock out an operator who revokes the old one through a node that still has it, and no node knows which is older.

**Cost and what remains.** One optional field; nodes of the previous release are not listed. A revocation through a restarted node still revokes the new token, so the manual says to revoke first.

**Test.** `BootstrapReplacementScenarioTest`. Its `revocationThroughARestartedNodeRevokesTheOldToken` shows what remains, and is expected to fail.

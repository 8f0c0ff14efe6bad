# `deploy/cluster` failed once `bootstrap` was revoked

**Found by** an independent tester (a model), area `operator`.

**How it showed.** `start` exited with 1 although the nodes ran and `ORTHANT_TOKEN` was valid. `load` and `run` had the same fault.

**Cause.** The script always passed `admin-token`. [The launcher's fix](launcher-after-bootstrap-revocation.md) had missed it.

**Fix.** After a refusal it uses the environment's token. That goes through standard input, so no process list or remote disk shows it.

**Cost.** With a token in the environment, `load` and `run` send one more request.

**Test.** `DeployScriptsTest.usesTheTokenOfTheEnvironmentOnceTheBootstrapTokenIsRefused`.

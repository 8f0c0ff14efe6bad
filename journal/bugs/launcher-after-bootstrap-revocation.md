# `orthant cluster` failed once `bootstrap` was revoked

Seen once by an independent tester (a model), area `limits`.

`cluster start` and `cluster status` of a secure local cluster exited with `unauthenticated`, although the environment named a valid admin token.

**Cause.** The launcher knew only the `admin-token` file.

**Fix.** If the cluster refuses that token, it uses the one of `ORTHANT_TOKEN_FILE` or `ORTHANT_TOKEN`. Preferring the environment would be simpler,
but would break users who have exported an analyst's token, or that of another cluster.

**Test.** The end of `TokenCommandsTest`.

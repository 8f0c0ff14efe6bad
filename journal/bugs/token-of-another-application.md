# A token that the provider had issued to another application signed its user in

Found by an independent tester (a model), area `services`, and confirmed with Keycloak 26.5.6.

With `--client-id orthant` and no `--audience`, an access token of the client `wiki` exported user IDs. Keycloak adds to `aud` each client of which the user has a role.

**Cause.** `ProviderTokenVerifier` put the client ID and the audience into one set, allowed all token types for both, and never asked who had obtained the token.

**Fix.** A token that matches only the client ID must be that client's ID token: no `at+jwt` header, and each claim that names the requesting client (`azp`, `client_id`, `cid`, `appid`) equals the client ID.
Without such a claim, the client must be the only audience. Refusing all tokens with several audiences would be simpler, but some providers add a project's ID to their own ID tokens, with `azp`.

**Test.** `ProviderTokenVerifierTest`; 7 of its 12 cases failed before. The tester's script holds for its three kinds of token. The fix was not run against Keycloak itself.

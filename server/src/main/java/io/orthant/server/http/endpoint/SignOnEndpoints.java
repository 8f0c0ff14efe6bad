package io.orthant.server.http.endpoint;

import io.netty.handler.codec.http.HttpMethod;
import io.orthant.client.api.CreatedToken;
import io.orthant.client.api.RevocationResponse;
import io.orthant.client.api.SignOnResponse;
import io.orthant.client.api.SignOnSettings;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.parameter.AccessFields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.security.IdentityProvider;
import io.orthant.server.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Configures the identity provider, and signs the console in. The node redeems the code, so the page makes no outside request. */
record SignOnEndpoints(IdentityProvider provider, ClusterAdmin admin) {
    List<Endpoint> listEndpoints() {
        return List.of(
                Endpoint.ofResource(
                        "/v1/sign-on",
                        null,
                        Endpoint.Execution.INLINE,
                        _ -> CompletableFuture.completedFuture(provider.findAuthorization())),
                new Endpoint(
                        HttpMethod.POST,
                        "/v1/sign-on/token",
                        null,
                        Endpoint.Input.JSON,
                        List.of(AccessFields.CODE, AccessFields.CODE_VERIFIER, AccessFields.REDIRECT_URI),
                        Endpoint.Execution.BLOCKING,
                        request -> CompletableFuture.completedFuture(redeemCode(request.getParameters()))),
                Endpoint.ofApi(
                        "/admin/sign-on",
                        Role.ADMIN,
                        Endpoint.Input.QUERY_STRING,
                        List.of(),
                        Endpoint.Execution.AUDITED,
                        _ -> CompletableFuture.completedFuture(new SignOnResponse(provider.findSettings()))),
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "sign-on",
                        (parameters, options) -> provider.setProvider(readSettings(parameters), options)
                                .thenApply(RevocationResponse::new),
                        AccessFields.ISSUER,
                        AccessFields.CLIENT_ID,
                        AccessFields.AUDIENCE,
                        AccessFields.SCOPE,
                        AccessFields.GROUPS_CLAIM,
                        AccessFields.NAME_CLAIM),
                ClusterEndpoints.createFencedCommand(
                        admin,
                        "sign-on/delete",
                        (_, options) -> provider.deleteProvider(options).thenApply(RevocationResponse::new)));
    }

    private CreatedToken redeemCode(Parameters parameters) {
        return new CreatedToken(provider.redeemCode(
                parameters.require(AccessFields.CODE).value(),
                parameters.require(AccessFields.CODE_VERIFIER).value(),
                parameters.require(AccessFields.REDIRECT_URI)));
    }

    private static SignOnSettings readSettings(Parameters parameters) {
        return new SignOnSettings(
                parameters.require(AccessFields.ISSUER),
                parameters.require(AccessFields.CLIENT_ID),
                parameters.find(AccessFields.AUDIENCE),
                parameters.find(AccessFields.SCOPE),
                parameters.find(AccessFields.GROUPS_CLAIM),
                parameters.find(AccessFields.NAME_CLAIM));
    }
}

package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.AdminClient;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.SignOnResponse;
import io.orthant.client.api.SignOnSettings;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sign-on", description = "Set, show or delete the OpenID Connect provider.")
public final class SignOnCommand {
    @Command(name = "set", description = "Accept the tokens of a provider, and offer it in the console.")
    int setProvider(
            @Option(
                            names = "--issuer",
                            required = true,
                            paramLabel = "URL",
                            description = "Exactly as in the tokens' claim iss.")
                    String issuer,
            @Option(
                            names = "--client-id",
                            required = true,
                            paramLabel = "ID",
                            description = "A public client whose redirect URI is the console's address.")
                    String clientId,
            @Option(
                            names = "--audience",
                            paramLabel = "VALUE",
                            description = "Also accept access tokens for this audience.")
                    @Nullable
                    String audience,
            @Option(
                            names = "--scope",
                            paramLabel = "SCOPES",
                            description = "What the console requests. Default: 'openid email'.")
                    @Nullable
                    String scope,
            @Option(names = "--groups-claim", paramLabel = "CLAIM", description = "Default: groups.") @Nullable
                    String groupsClaim,
            @Option(
                            names = "--name-claim",
                            paramLabel = "CLAIM",
                            description = "Names users in the audit log. Default: email, or else sub.")
                    @Nullable
                    String nameClaim,
            @Mixin ConnectionOptions connection) {
        return GroupCommand.changeAccess(
                connection,
                admin ->
                        admin.setSignOn(new SignOnSettings(issuer, clientId, audience, scope, groupsClaim, nameClaim)));
    }

    @Command(name = "show", description = "Print the provider's settings.")
    void showProvider(@Mixin TableOutput output, @Mixin ConnectionOptions connection) throws IOException {
        try (OrthantClient client = connection.connect()) {
            SignOnSettings provider = client.getAdmin().findSignOn();
            output.print(
                    new SignOnResponse(provider),
                    List.of("issuer", "client_id", "audience", "scope", "groups_claim", "name_claim"),
                    provider == null
                            ? List.of()
                            : List.of(Stream.of(
                                            provider.issuer(),
                                            provider.clientId(),
                                            provider.audience(),
                                            provider.scope(),
                                            provider.groupsClaim(),
                                            provider.nameClaim())
                                    .map(value -> Objects.toString(value, ""))
                                    .toList()));
        }
    }

    @Command(name = "delete", description = "Stop accepting the provider's tokens.")
    int deleteProvider(@Mixin ConnectionOptions connection) {
        return GroupCommand.changeAccess(connection, AdminClient::deleteSignOn);
    }
}

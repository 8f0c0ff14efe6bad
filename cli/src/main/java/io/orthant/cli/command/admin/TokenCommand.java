package io.orthant.cli.command.admin;

import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.cli.command.support.Terminal;
import io.orthant.client.OrthantClient;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create, list or revoke API tokens.")
public final class TokenCommand {
    private record TokenList(List<Principal> tokens) {}

    @Command(name = "create", description = "Print a new token. It cannot be shown again.")
    void createToken(
            @Parameters(paramLabel = "NAME", description = "The holder's name in the audit log.") String name,
            @Option(
                            names = "--role",
                            split = ",",
                            paramLabel = "ROLE",
                            description = "count, export, write or admin. Each includes count; admin includes all.")
                    @Nullable
                    List<Role> roles,
            @Option(
                            names = "--group",
                            split = ",",
                            paramLabel = "GROUP",
                            description = "Instead of --role: have the rights and limits of these groups.")
                    @Nullable
                    List<String> groups,
            @Option(
                            names = "--expires-in",
                            paramLabel = "DURATION",
                            description = "Such as 12h or 90d. Default: never.")
                    @Nullable
                    Duration lifetime,
            @Option(
                            names = "--tag-prefix",
                            paramLabel = "PREFIX",
                            description =
                                    "With the role write: change only tags that start with this text, delete no user, and add only known users.")
                    @Nullable
                    String tagPrefix,
            @Option(
                            names = "--allow-new-users",
                            description =
                                    "With --tag-prefix: also add unknown users, which changes ALL and NOT for everybody.")
                    boolean allowsNewUsers,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<String> roleNames = roles == null
                    ? List.of()
                    : roles.stream().map(Role::getWireName).toList();
            String token = client.getAdmin()
                    .createToken(
                            name, roleNames, groups == null ? List.of() : groups, tagPrefix, allowsNewUsers, lifetime);
            Terminal.openWriter().append(token).append('\n').flush();
        }
    }

    @Command(name = "list", description = "List the names and roles of the tokens.")
    void listTokens(@Mixin TableOutput output, @Mixin ConnectionOptions connection) throws IOException {
        try (OrthantClient client = connection.connect()) {
            TokenList list = client.get("/v1/admin/tokens", TokenList.class);
            output.print(
                    list,
                    List.of("name", "roles", "created_at", "tag_prefix", "allow_new_users", "groups", "expires_at"),
                    list.tokens().stream()
                            .map(token -> List.of(
                                    token.name(),
                                    token.roles().stream()
                                            .map(Role::getWireName)
                                            .collect(Collectors.joining(" ")),
                                    Objects.toString(token.createdAt(), ""),
                                    Objects.toString(token.tagPrefix(), ""),
                                    token.allowNewUsers().toString(),
                                    token.groups() == null ? "" : String.join(" ", token.groups()),
                                    Objects.toString(token.expiresAt(), "")))
                            .toList());
        }
    }

    @Command(
            name = "revoke",
            description =
                    "Revoke a token; exit with 1 until every node has stored that. The first token is named bootstrap.")
    int revokeToken(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection) {
        try (OrthantClient client = connection.connect()) {
            List<String> pendingNodeIds = client.getAdmin().revokeToken(name);
            if (pendingNodeIds.isEmpty()) {
                return ExitCode.OK;
            }
            System.err.println("orthant: these nodes have not stored the revocation yet: "
                    + String.join(", ", pendingNodeIds)
                    + ". They may accept the token while they are cut off; repeat the command once they are back or removed."
                    + (name.equals("bootstrap")
                            ? " A node with another bootstrap token revokes it only if the command goes to that node."
                            : ""));
            return ExitCode.SOFTWARE;
        }
    }
}

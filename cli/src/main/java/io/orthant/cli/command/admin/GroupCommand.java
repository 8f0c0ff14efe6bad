package io.orthant.cli.command.admin;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.cli.command.support.ConnectionOptions;
import io.orthant.cli.command.support.TableOutput;
import io.orthant.client.AdminClient;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Group;
import io.orthant.client.api.GroupsResponse;
import io.orthant.server.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "group", description = "Set, list or delete groups: the rights and limits of teams.")
public final class GroupCommand {
    @Command(name = "set", description = "Create or replace a group. An omitted option removes its limit.")
    int setGroup(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--role",
                            required = true,
                            split = ",",
                            paramLabel = "ROLE",
                            description = "count, export, write or admin.")
                    List<Role> roles,
            @Option(
                            names = "--read-prefix",
                            paramLabel = "PREFIX",
                            description =
                                    "See only the tags and definitions of these prefixes; repeatable. Default: all.")
                    @Nullable
                    List<String> readPrefixes,
            @Option(
                            names = "--write-prefix",
                            paramLabel = "PREFIX",
                            description =
                                    "With the role write: change only those of these prefixes, which are readable too; repeatable.")
                    @Nullable
                    List<String> writePrefixes,
            @Option(
                            names = "--allow-new-users",
                            description =
                                    "With --write-prefix: also add unknown users, which changes ALL and NOT for everybody.")
                    boolean allowsNewUsers,
            @Option(
                            names = "--min-audience-size",
                            paramLabel = "N",
                            description = "Withhold answers about fewer than N users.")
                    @Nullable
                    Long minAudienceSize,
            @Option(
                            names = "--share",
                            paramLabel = "N",
                            description =
                                    "In a busy cluster, the members together count as at most N clients. Default: each as one.")
                    @Nullable
                    Integer share,
            @Option(
                            names = "--provider-group",
                            paramLabel = "VALUE",
                            description =
                                    "Users of the identity provider are members if their groups claim has this value; repeatable.")
                    @Nullable
                    List<String> providerGroups,
            @Mixin ConnectionOptions connection) {
        Group group = new Group(
                name,
                roles.stream().map(Role::getWireName).toList(),
                Objects.requireNonNullElse(readPrefixes, List.of()),
                Objects.requireNonNullElse(writePrefixes, List.of()),
                allowsNewUsers,
                minAudienceSize,
                share,
                Objects.requireNonNullElse(providerGroups, List.of()));
        return changeAccess(connection, admin -> admin.putGroup(group));
    }

    @Command(name = "list", description = "List the groups.")
    void listGroups(@Mixin TableOutput output, @Mixin ConnectionOptions connection) throws IOException {
        try (OrthantClient client = connection.connect()) {
            List<Group> groups = client.getAdmin().listGroups();
            output.print(
                    new GroupsResponse(groups),
                    List.of(
                            "name",
                            "roles",
                            "read_prefixes",
                            "write_prefixes",
                            "allow_new_users",
                            "min_audience_size",
                            "share",
                            "provider_groups"),
                    groups.stream()
                            .map(group -> List.of(
                                    group.name(),
                                    String.join(" ", group.roles()),
                                    formatNames(group.readPrefixes()),
                                    formatNames(group.writePrefixes()),
                                    Boolean.toString(group.allowNewUsers()),
                                    Objects.toString(group.minAudienceSize(), ""),
                                    Objects.toString(group.share(), ""),
                                    formatNames(group.providerGroups())))
                            .toList());
        }
    }

    @Command(name = "delete", description = "Delete a group. Its tokens and users lose its rights.")
    int deleteGroup(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection) {
        return changeAccess(connection, admin -> admin.deleteGroup(name));
    }

    /** Runs {@code change}, which returns the pending nodes, and returns the exit status. */
    static int changeAccess(ConnectionOptions connection, Function<AdminClient, List<String>> change) {
        try (OrthantClient client = connection.connect()) {
            List<String> pendingNodeIds = change.apply(client.getAdmin());
            if (pendingNodeIds.isEmpty()) {
                return ExitCode.OK;
            }
            System.err.println(
                    "orthant: these nodes have not stored the change yet: " + String.join(", ", pendingNodeIds)
                            + ". They keep the earlier rights while they are cut off; repeat the command once they are back or removed.");
            return ExitCode.SOFTWARE;
        }
    }

    private static String formatNames(List<String> names) {
        return names.stream().map(TagNames::quote).collect(Collectors.joining(" "));
    }
}

package io.orthant.server.security;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Group;
import io.orthant.client.api.Json;
import io.orthant.server.placement.cluster.CommandOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists and changes the groups, which are entries of the cluster's metadata. Any thread may call it. */
public final class GroupRegistry {
    /** With the tokens and the retention rules, this stays below the limit of 2,048 metadata entries. */
    private static final int MAX_GROUP_COUNT = 250;

    private final TokenRegistry tokens;

    GroupRegistry(TokenRegistry tokens) {
        this.tokens = tokens;
    }

    public List<Group> listGroups() {
        return tokens.isEnabled() ? tokens.getTable().getGroups().listGroups() : List.of();
    }

    /** Creates or replaces a group, and returns the IDs of the nodes that have not stored that yet. */
    public CompletableFuture<List<String>> putGroup(Group group, CommandOptions options) {
        TokenRegistry.checkName(group.name());
        String problem = findProblem(group);
        if (problem != null) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, problem);
        }
        return tokens.storeNamespaces(() -> planNamespaces(group), options)
                .thenCompose(remainingOptions -> tokens.changeAccess(
                        GroupTable.KEY_PREFIX + group.name(), () -> encodeGroup(group), remainingOptions));
    }

    private GroupNamespaces planNamespaces(Group group) {
        TokenTable table = tokens.getTable();
        checkGroupCount(table.getGroups(), group);
        return table.getGroups()
                .planNamespaces(group, table.getPrincipalsByHash().values());
    }

    private String encodeGroup(Group group) {
        TokenTable table = tokens.getTable();
        checkGroupCount(table.getGroups(), group);
        if (!table.getMetadata().containsKey(GroupNamespaces.METADATA_KEY)) {
            table.getGroups().checkChangeDuringUpgrade(group);
        }
        return Json.MAPPER.valueToTree(group).toString();
    }

    private static void checkGroupCount(GroupTable groups, Group group) {
        if (!groups.hasGroup(group.name()) && groups.listGroups().size() >= MAX_GROUP_COUNT) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_GROUP_COUNT + " groups");
        }
    }

    /** Its members lose its rights. Returns the IDs of the nodes that have not stored that yet, so it may be repeated. */
    public CompletableFuture<List<String>> deleteGroup(String name, CommandOptions options) {
        TokenRegistry.checkName(name);
        return tokens.storeNamespaces(() -> tokens.getTable().getGroups().getNamespaces(), options)
                .thenCompose(remainingOptions ->
                        tokens.changeAccess(GroupTable.KEY_PREFIX + name, () -> null, remainingOptions));
    }

    private static @Nullable String findProblem(Group group) {
        boolean canWrite = GroupTable.hasRole(group, Role.WRITE);
        if (group.roles().isEmpty()) {
            return "roles: expected at least one role but found none";
        }
        if (group.readPrefixes().contains("") || group.writePrefixes().contains("")) {
            return "an empty prefix would allow every tag";
        }
        if (GroupTable.hasRole(group, Role.ADMIN)
                && (!group.readPrefixes().isEmpty()
                        || !group.writePrefixes().isEmpty()
                        || group.minAudienceSize() != null
                        || group.share() != null)) {
            return "roles: a group with the role admin cannot have limits, since its members could remove them";
        }
        if (!group.writePrefixes().isEmpty() && !canWrite) {
            return "write_prefixes: they limit the role write, which roles does not include";
        }
        if (canWrite && !group.readPrefixes().isEmpty() && group.writePrefixes().isEmpty()) {
            return "write_prefixes: a group with read_prefixes and the role write needs them, or it could change the tags that it cannot read";
        }
        return group.allowNewUsers() && group.writePrefixes().isEmpty()
                ? "allow_new_users: it needs write_prefixes"
                : null;
    }
}

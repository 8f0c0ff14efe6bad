package io.orthant.server.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Group;
import io.orthant.client.api.Json;
import io.orthant.server.coordinator.read.context.ReadScope;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The groups in one version of the cluster's metadata, and the rights that follow from them. Immutable. The keys and values are a stored format. */
final class GroupTable {
    static final String KEY_PREFIX = "group/";

    private static final Logger LOGGER = LoggerFactory.getLogger(GroupTable.class);

    private final Map<String, Group> groupsByName = new TreeMap<>();
    private final GroupNamespaces namespaces;

    GroupTable(Map<String, String> metadata) {
        metadata.forEach((key, value) -> {
            if (key.startsWith(KEY_PREFIX)) {
                try {
                    Group group = Json.MAPPER.readValue(value, Group.class);
                    groupsByName.put(group.name(), group);
                } catch (JsonProcessingException e) {
                    LOGGER.warn("Ignoring {}, which this version cannot read", key);
                }
            }
        });
        namespaces = GroupNamespaces.decodeValue(metadata.get(GroupNamespaces.METADATA_KEY), groupsByName.values());
    }

    GroupNamespaces getNamespaces() {
        return namespaces;
    }

    List<Group> listGroups() {
        return List.copyOf(groupsByName.values());
    }

    boolean hasGroup(String name) {
        return groupsByName.containsKey(name);
    }

    /**
     * Returns what must be stored before {@code group} is.
     *
     * @param holders those of the valid tokens, with the rights of their groups
     */
    GroupNamespaces planNamespaces(Group group, Collection<Principal> holders) {
        boolean hasIsolatedMember =
                holders.stream().anyMatch(holder -> holder.namespaceGroups().contains(group.name()));
        return namespaces.withinLimit(groupsByName.keySet()).withGroup(group, hasIsolatedMember);
    }

    /** Throws if release 0.4.0, in which the namespace follows the rights, would give the members of {@code group} another one. */
    void checkChangeDuringUpgrade(Group group) {
        Group replaced = groupsByName.get(group.name());
        if (replaced != null
                && canWrite(replaced)
                && canWrite(group)
                && replaced.writePrefixes().isEmpty() != group.writePrefixes().isEmpty()) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "write_prefixes: until every node runs release 0.5.0, a group cannot gain its first one or lose its last one,"
                            + " since its retries would apply twice; finish the upgrade, or take the role write away");
        }
    }

    static boolean canWrite(Group group) {
        return hasRole(group, Role.WRITE) || hasRole(group, Role.ADMIN);
    }

    /** Returns the names of the groups of a user whose groups claim has {@code claimValues}. */
    List<String> listGroupNames(Set<String> claimValues) {
        return groupsByName.values().stream()
                .filter(group -> group.providerGroups().stream().anyMatch(claimValues::contains))
                .map(Group::name)
                .toList();
    }

    /**
     * Returns {@code principal} with the rights of its groups. Prefixes and roles add up, but no combination allows more on a tag than
     * one group does: the role {@code export} and the minimum audience size are those that hold for every readable prefix.
     *
     * @param hasFixedGroups true for an API token, false for a user of the identity provider
     */
    Principal applyGroups(Principal principal, boolean hasFixedGroups) {
        List<String> names = principal.groups();
        if (names == null) {
            return principal;
        }
        List<Group> groups =
                names.stream().map(groupsByName::get).filter(Objects::nonNull).toList();
        List<String> namespaceGroups = namespaces.selectKeyGroups(names, hasFixedGroups);
        Set<Role> roles = EnumSet.noneOf(Role.class);
        for (Role role : Role.values()) {
            if (groups.stream().anyMatch(group -> hasRole(group, role))) {
                roles.add(role);
            }
        }
        if (roles.isEmpty() || roles.contains(Role.ADMIN)) {
            return withRights(principal, namespaceGroups, roles, true, null);
        }
        List<String> readPrefixes = ReadScope.removeCoveredPrefixes(
                groups.stream().flatMap(GroupTable::streamReadPrefixes).toList());
        long minAudienceSize = 0;
        for (String prefix : readPrefixes) {
            List<Group> readers = groups.stream()
                    .filter(group -> streamReadPrefixes(group).anyMatch(prefix::startsWith))
                    .toList();
            List<Group> exporters = readers.stream()
                    .filter(group -> hasRole(group, Role.EXPORT))
                    .toList();
            if (exporters.isEmpty()) {
                roles.remove(Role.EXPORT);
            }
            minAudienceSize = Math.max(
                    minAudienceSize,
                    (exporters.isEmpty() ? readers : exporters)
                            .stream()
                                    .mapToLong(group -> Objects.requireNonNullElse(group.minAudienceSize(), 0L))
                                    .min()
                                    .orElseThrow());
        }
        if (roles.isEmpty()) {
            roles.add(Role.COUNT);
        }
        List<Group> writers =
                groups.stream().filter(group -> hasRole(group, Role.WRITE)).toList();
        boolean hasWritePrefixes = !writers.isEmpty()
                && writers.stream().noneMatch(group -> group.writePrefixes().isEmpty());
        Optional<Group> sharing = groups.stream()
                .filter(group -> group.share() != null)
                .max(Comparator.comparingInt(group -> Objects.requireNonNull(group.share())));
        return withRights(
                principal,
                namespaceGroups,
                roles,
                !hasWritePrefixes || writers.stream().anyMatch(Group::allowNewUsers),
                new GroupLimits(
                        readPrefixes.equals(ReadScope.UNLIMITED.prefixes()) ? null : readPrefixes,
                        hasWritePrefixes
                                ? ReadScope.removeCoveredPrefixes(writers.stream()
                                        .flatMap(group -> group.writePrefixes().stream())
                                        .toList())
                                : null,
                        minAudienceSize == 0 ? null : minAudienceSize,
                        sharing.map(Group::name).orElse(null),
                        sharing.map(Group::share).orElse(null)));
    }

    static boolean hasRole(Group group, Role role) {
        return group.roles().contains(role.getWireName());
    }

    private static Stream<String> streamReadPrefixes(Group group) {
        return group.readPrefixes().isEmpty()
                ? Stream.of("")
                : Stream.concat(group.readPrefixes().stream(), group.writePrefixes().stream());
    }

    private static Principal withRights(
            Principal principal,
            List<String> namespaceGroups,
            Set<Role> roles,
            boolean allowsNewUsers,
            @Nullable GroupLimits limits) {
        return new Principal(
                principal.name(),
                List.copyOf(roles),
                principal.createdAt(),
                null,
                allowsNewUsers,
                principal.groups(),
                principal.expiresAt(),
                limits,
                namespaceGroups);
    }
}

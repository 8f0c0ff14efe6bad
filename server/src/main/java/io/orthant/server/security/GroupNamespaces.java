package io.orthant.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.client.api.Group;
import io.orthant.client.api.Json;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose producer IDs and streams the members of groups have. A group is recorded when it can first write, and no change or deletion
 * alters that. Immutable. Its JSON is a stored format, in the cluster's metadata and in backups, and holds hashes of the groups' names.
 *
 * @param sharingGroups their members have the namespace of the tokens without a prefix
 * @param isolatedGroups the other groups that can or could write, in the order in which they first could
 * @param legacyGroups those that may have had members in release 0.4.0; null for all groups
 */
public record GroupNamespaces(
        List<String> sharingGroups,
        List<String> isolatedGroups,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable List<String> legacyGroups) {
    public static final String METADATA_KEY = "group-namespaces";

    /** For a backup of release 0.4.0, which does not tell which groups existed. */
    public static final GroupNamespaces UNKNOWN = new GroupNamespaces(List.of(), List.of(), null);

    /** With {@link #HASH_LENGTH} and 250 legacy groups, this keeps the entry below the size limit of a metadata value. */
    private static final int MAX_RECORDED_GROUP_COUNT = 750;

    private static final int HASH_LENGTH = 12;

    public GroupNamespaces {
        sharingGroups = List.copyOf(sharingGroups);
        isolatedGroups = List.copyOf(isolatedGroups);
    }

    public static GroupNamespaces readFrom(Map<String, String> metadata) {
        return new GroupTable(metadata).getNamespaces();
    }

    /** @param text null before the first change of a group at feature version 2. Groups that it lacks follow the rule of release 0.4.0 */
    static GroupNamespaces decodeValue(@Nullable String text, Collection<Group> groups) {
        try {
            GroupNamespaces namespaces = text == null
                    ? new GroupNamespaces(
                            List.of(),
                            List.of(),
                            groups.stream().map(group -> hashName(group.name())).toList())
                    : Json.MAPPER.readValue(text, GroupNamespaces.class);
            for (Group group : groups) {
                namespaces = namespaces.withGroup(group, false);
            }
            return namespaces;
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException("the metadata entry " + METADATA_KEY + " is malformed", e);
        }
    }

    public String encodeValue() {
        return Json.MAPPER.valueToTree(this).toString();
    }

    public boolean hasWriters() {
        return !sharingGroups.isEmpty() || !isolatedGroups.isEmpty();
    }

    /** @param hasIsolatedMember whether a token of {@code group} has the namespace of its groups, which it must keep */
    GroupNamespaces withGroup(Group group, boolean hasIsolatedMember) {
        String hash = hashName(group.name());
        if (!GroupTable.canWrite(group) || sharingGroups.contains(hash) || isolatedGroups.contains(hash)) {
            return this;
        }
        return group.writePrefixes().isEmpty() && !hasIsolatedMember
                ? new GroupNamespaces(appendHash(sharingGroups, hash), isolatedGroups, legacyGroups)
                : new GroupNamespaces(sharingGroups, appendHash(isolatedGroups, hash), legacyGroups);
    }

    /** Forgets the oldest groups beyond the limit, except those of {@code existingNames}. */
    GroupNamespaces withinLimit(Collection<String> existingNames) {
        Set<String> existingHashes = Set.copyOf(hashNames(existingNames));
        Set<String> evictedHashes = Stream.concat(isolatedGroups.stream(), sharingGroups.stream())
                .filter(hash -> !existingHashes.contains(hash))
                .limit(Math.max(0, sharingGroups.size() + isolatedGroups.size() - MAX_RECORDED_GROUP_COUNT))
                .collect(Collectors.toSet());
        return new GroupNamespaces(
                omitHashes(sharingGroups, evictedHashes), omitHashes(isolatedGroups, evictedHashes), legacyGroups);
    }

    /**
     * Returns the groups whose names form the namespace of a member of {@code names}, or none for that of the tokens without a prefix.
     *
     * @param hasFixedGroups false for a user of the identity provider, whose namespace must not depend on the groups that come later
     */
    List<String> selectKeyGroups(List<String> names, boolean hasFixedGroups) {
        List<String> hashes = hashNames(names);
        String firstHash =
                isolatedGroups.stream().filter(hashes::contains).findFirst().orElse(null);
        if (firstHash == null || hashes.stream().anyMatch(sharingGroups::contains)) {
            return List.of();
        }
        if (hasFixedGroups || legacyGroups == null) {
            return names;
        }
        List<String> keyHashes = legacyGroups.contains(firstHash) ? legacyGroups : List.of(firstHash);
        return names.stream().filter(name -> keyHashes.contains(hashName(name))).toList();
    }

    private static List<String> appendHash(List<String> hashes, String hash) {
        return Stream.concat(hashes.stream(), Stream.of(hash)).toList();
    }

    private static List<String> omitHashes(List<String> hashes, Set<String> omittedHashes) {
        return hashes.stream().filter(hash -> !omittedHashes.contains(hash)).toList();
    }

    private static List<String> hashNames(Collection<String> names) {
        return names.stream().map(GroupNamespaces::hashName).toList();
    }

    private static String hashName(String name) {
        return TokenRegistry.hashToken(name).substring(0, HASH_LENGTH);
    }
}

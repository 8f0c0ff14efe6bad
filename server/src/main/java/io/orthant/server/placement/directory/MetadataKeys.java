package io.orthant.server.placement.directory;

import io.orthant.client.api.IdType;
import io.orthant.server.placement.cluster.Release;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layout of the system range's string map. It is stored, so a change needs a migration. */
public final class MetadataKeys {
    /** Present once every range has its first full set of voters. Its value gives the ID type, so no node serves without knowing that. */
    public static final String FOUNDED = "founded";

    /** The IDs of all nodes that a controller has admitted, also removed ones. */
    public static final String MEMBERS = "members";

    /** See {@code Release}. */
    public static final String FEATURE_VERSION = "feature-version";

    /** The IDs of the clusters that recoveries have replaced by this one, oldest first. */
    static final String PREVIOUS_CLUSTERS = "previous-clusters";

    /** Precedes the keys of {@code ClusterAdmin#updateMetadata}. */
    public static final String USER_PREFIX = "user/";

    /** The value of a node's key during and after a drain. */
    public static final String DRAINING = "draining";

    private static final String FOUNDED_WITH_STRING_IDS = "string-ids";
    private static final String REMOVED_PREFIX = "removed-disk:";

    /** Releases up to 0.3.0 wrote it, with a boot ID. */
    private static final String CONVERTED_REMOVED_PREFIX = "removed:";

    private MetadataKeys() {}

    public static String getFoundedValue(IdType idType) {
        return idType == IdType.STRING ? FOUNDED_WITH_STRING_IDS : "true";
    }

    public static int parseFeatureVersion(@Nullable String value) {
        return value == null ? Release.FIRST_FEATURE_VERSION : Integer.parseInt(value);
    }

    static IdType parseIdType(String foundedValue) {
        return foundedValue.equals(FOUNDED_WITH_STRING_IDS) ? IdType.STRING : IdType.INTEGER;
    }

    public static String getMembersValue(Collection<String> nodeIds) {
        return String.join(",", nodeIds);
    }

    static Set<String> parseMemberIds(@Nullable String membersValue) {
        return membersValue == null ? Set.of() : new TreeSet<>(List.of(membersValue.split(",", -1)));
    }

    static String getClusterIdsValue(Collection<Long> clusterIds) {
        return clusterIds.stream().map(Long::toHexString).collect(Collectors.joining(","));
    }

    static List<Long> parseClusterIds(@Nullable String clusterIdsValue) {
        return clusterIdsValue == null
                ? List.of()
                : Stream.of(clusterIdsValue.split(",", -1))
                        .map(HexFormat::fromHexDigitsToLong)
                        .toList();
    }

    public static String getNodeKey(String nodeId) {
        return "node/" + nodeId;
    }

    /** Returns the key whose presence refuses a removed disk for good. It is written before a new node takes {@code nodeId}. */
    public static String getRetiredKey(String nodeId, long diskId) {
        return "retired/" + nodeId + "/" + diskId;
    }

    /** Returns the value of a removed node's key. {@code diskId}, which is 0 if unknown, tells it from a new node of that name. */
    public static String getRemovedValue(long diskId) {
        return REMOVED_PREFIX + diskId;
    }

    public static boolean isRemovedValue(@Nullable String nodeValue) {
        return parseRemovedDiskId(nodeValue) != null;
    }

    /** Returns null unless {@code nodeValue} is that of a removed node. */
    static @Nullable Long parseRemovedDiskId(@Nullable String nodeValue) {
        if (nodeValue != null && nodeValue.startsWith(CONVERTED_REMOVED_PREFIX)) {
            return DirectoryFormat1.DISK_ID;
        }
        return nodeValue != null && nodeValue.startsWith(REMOVED_PREFIX)
                ? Long.valueOf(nodeValue.substring(REMOVED_PREFIX.length()))
                : null;
    }
}

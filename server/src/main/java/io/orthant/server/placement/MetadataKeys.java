package io.orthant.server.placement;

import io.orthant.client.api.IdType;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The layout of the system range's string map. It is stored, so a change needs a migration. */
final class MetadataKeys {
    /** Present once every range has its first full set of voters. Its value gives the ID type, so no node serves without knowing that. */
    static final String FOUNDED = "founded";

    /** The IDs of all nodes that a controller has admitted, also removed ones. Controllers of earlier releases leave it as it is. */
    static final String MEMBERS = "members";

    /** Precedes the keys of {@link ClusterAdmin#updateMetadata}. */
    static final String USER_PREFIX = "user/";

    /** The value of a node's key during and after a drain. */
    static final String DRAINING = "draining";

    private static final String FOUNDED_WITH_STRING_IDS = "string-ids";
    private static final String REMOVED_PREFIX = "removed:";

    private MetadataKeys() {}

    static String getFoundedValue(IdType idType) {
        return idType == IdType.STRING ? FOUNDED_WITH_STRING_IDS : "true";
    }

    static IdType parseIdType(String foundedValue) {
        return foundedValue.equals(FOUNDED_WITH_STRING_IDS) ? IdType.STRING : IdType.INTEGER;
    }

    static String getMembersValue(Collection<String> nodeIds) {
        return String.join(",", nodeIds);
    }

    static Set<String> parseMemberIds(@Nullable String membersValue) {
        return membersValue == null ? Set.of() : new TreeSet<>(List.of(membersValue.split(",", -1)));
    }

    static String getNodeKey(String nodeId) {
        return "node/" + nodeId;
    }

    /** Returns the key of the boot ID of the last process that has joined with {@code nodeId} after a removal. */
    static String getReuseKey(String nodeId) {
        return "reused/" + nodeId;
    }

    /** Returns the value of a removed node's key. The boot ID tells that process from a new node of the same name. */
    static String getRemovedValue(long bootId) {
        return REMOVED_PREFIX + bootId;
    }

    static boolean isRemovedValue(@Nullable String value) {
        return value != null && value.startsWith(REMOVED_PREFIX);
    }
}

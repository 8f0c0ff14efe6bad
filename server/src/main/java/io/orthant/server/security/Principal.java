package io.orthant.server.security;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.write.protocol.TagScope;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a token, or a user of the identity provider.
 *
 * @param roles empty if the holder has no right at all
 * @param createdAt an ISO 8601 instant; null for the principals that no call created
 * @param tagPrefix unless null, the holder changes only tags of this prefix, and no user
 * @param allowNewUsers whether the holder's additions may make users known. It is never null: tokens that were stored without it may
 * @param groups unless null, {@link GroupTable} derives {@code roles}, {@code allowNewUsers} and {@code limits} from these
 * @param expiresAt an ISO 8601 instant, or null
 * @param namespaceGroups see {@link GroupNamespaces#selectKeyGroups}; derived like {@code limits}
 */
public record Principal(
        String name,
        List<Role> roles,
        @Nullable String createdAt,
        @Nullable String tagPrefix,
        Boolean allowNewUsers,
        @Nullable List<String> groups,
        @Nullable String expiresAt,
        @Nullable GroupLimits limits,
        @JsonIgnore List<String> namespaceGroups) {
    /** Every caller of a node that runs without authentication. */
    public static final Principal ANONYMOUS = ofAdmin("anonymous");

    /** The holder of the token from {@link SecurityDirectory}. */
    static final Principal BOOTSTRAP = ofAdmin("bootstrap");

    public Principal {
        allowNewUsers = Objects.requireNonNullElse(allowNewUsers, true);
        namespaceGroups = Objects.requireNonNullElse(namespaceGroups, List.of());
    }

    private static Principal ofAdmin(String name) {
        return new Principal(name, List.of(Role.ADMIN), null, null, true, null, null, null, List.of());
    }

    public boolean hasRole(Role role) {
        return role == Role.COUNT ? !roles.isEmpty() : roles.contains(role) || roles.contains(Role.ADMIN);
    }

    public ReadScope toReadScope() {
        return limits == null
                ? ReadScope.UNLIMITED
                : new ReadScope(
                        Objects.requireNonNullElse(limits.readPrefixes(), ReadScope.UNLIMITED.prefixes()),
                        Objects.requireNonNullElse(limits.minAudienceSize(), 0L));
    }

    /** The namespace of groups follows their names, so that retries and streams survive a change of their rights. No prefix has a line break. */
    public TagScope toWriteScope() {
        if (groups == null) {
            return new TagScope(tagPrefix, allowNewUsers);
        }
        return new TagScope(
                limits == null || limits.writePrefixes() == null ? List.of() : limits.writePrefixes(),
                allowNewUsers,
                namespaceGroups.isEmpty() ? "" : "\n" + String.join("\n", namespaceGroups));
    }

    /** Names the client that the schedulers charge. The members of a group with a share are spread over that many clients. */
    public String toClientName() {
        return limits == null || limits.share() == null
                ? name
                : limits.shareGroup() + "/" + Math.floorMod(name.hashCode(), limits.share());
    }
}

package io.orthant.server.coordinator.write.protocol;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tags that a token may change. Each check throws {@code forbidden}, and takes normalized names.
 *
 * @param prefixes none allows every write
 * @param namespaceKey scopes with the same key share their producer IDs and streams. The empty key adds nothing to their names
 * @param allowsNewUsers if false, additions skip unknown users, so that the token cannot change {@code ALL}
 */
public record TagScope(List<String> prefixes, boolean allowsNewUsers, String namespaceKey) {
    /** A null {@code prefix} allows every write. */
    public TagScope(@Nullable String prefix, boolean allowsNewUsers) {
        this(prefix == null ? List.of() : List.of(prefix), allowsNewUsers, Objects.requireNonNullElse(prefix, ""));
    }

    public void checkTag(String tag) {
        if (!canChange(tag)) {
            throw createError("change the tag " + TagNames.describe(tag));
        }
    }

    public void checkDefinition(String name) {
        if (!canChange(name)) {
            throw createError("change the definition " + TagNames.describe(name));
        }
    }

    public void checkTags(TagSet tags) {
        tags.names().forEach(this::checkTag);
        for (String other : tags.prefixes()) {
            if (!canChange(other)) {
                throw createError("change all tags of the prefix " + TagNames.describe(other));
            }
        }
        for (TagInterval interval : tags.intervals()) {
            if (!prefixes.isEmpty()
                    && prefixes.stream()
                            .noneMatch(prefix -> interval.equals(
                                    TagInterval.ofPrefix(prefix).findPart(interval.fromName(), interval.toName())))) {
                throw createError("change the tags " + TagNames.describe(interval.toString()));
            }
        }
    }

    /** A deletion, or the end of a suppression, concerns every tag. */
    public void checkUserChange() {
        if (!prefixes.isEmpty()) {
            throw createError("delete, suppress or unsuppress users");
        }
    }

    /** Checks {@code batch}, and returns it in the form that the ranges must apply. */
    public UpdateBatch restrictBatch(UpdateBatch batch) {
        checkBatch(batch);
        return allowsNewUsers ? batch : batch.restrictToKnownUsers();
    }

    public void checkBatch(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); !prefixes.isEmpty() && update.next(); ) {
            switch (update.getKind()) {
                case ADD, REMOVE, CLEAR, DROP, PUT, INCREMENT -> checkTag(update.getTag());
                case ASSIGN, UNASSIGN -> checkTags(TagSet.ofPrefix(update.getPrefix()));
                case DELETE_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS -> checkUserChange();
                // Any add makes its users known too.
                case ADD_KNOWN_USERS -> {}
            }
        }
    }

    /** Gives each namespace its own producer IDs, since a high sequence makes the ranges skip the writes of another with that ID. */
    public WriteOptions qualifyProducer(WriteOptions options) {
        if (namespaceKey.isEmpty() || options.producerId() == null) {
            return options;
        }
        return new WriteOptions(
                getNamespace() + options.producerId(), options.sequence(), options.timeout(), options.trace());
    }

    /** Returns what precedes the producer IDs and stream names of this scope inside the cluster. */
    public String getNamespace() {
        if (namespaceKey.isEmpty()) {
            return "";
        }
        byte[] hash = Checksums.createSha256().digest(namespaceKey.getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().formatHex(hash, 0, Long.BYTES) + "/";
    }

    private boolean canChange(String name) {
        for (String prefix : prefixes) {
            if (name.startsWith(prefix)) {
                return true;
            }
        }
        return prefixes.isEmpty();
    }

    private OrthantException createError(String action) {
        return new OrthantException(
                ErrorCode.FORBIDDEN,
                "the token is limited to the tag prefix "
                        + prefixes.stream().map(TagNames::describe).collect(Collectors.joining(" or "))
                        + ", so it cannot " + action);
    }
}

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
import org.jspecify.annotations.Nullable;

/**
 * The tags that a token may change. Each check throws {@code forbidden}, and takes normalized names.
 *
 * @param prefix null allows every write
 * @param allowsNewUsers if false, additions skip unknown users, so that the token cannot change {@code ALL}
 */
public record TagScope(@Nullable String prefix, boolean allowsNewUsers) {
    public void checkTag(String tag) {
        if (prefix != null && !tag.startsWith(prefix)) {
            throw createError(prefix, "change the tag " + TagNames.describe(tag));
        }
    }

    public void checkDefinition(String name) {
        if (prefix != null && !name.startsWith(prefix)) {
            throw createError(prefix, "change the definition " + TagNames.describe(name));
        }
    }

    public void checkTags(TagSet tags) {
        tags.names().forEach(this::checkTag);
        for (String other : tags.prefixes()) {
            if (prefix != null && !other.startsWith(prefix)) {
                throw createError(prefix, "change all tags of the prefix " + TagNames.describe(other));
            }
        }
        for (TagInterval interval : tags.intervals()) {
            if (prefix != null
                    && !interval.equals(
                            TagInterval.ofPrefix(prefix).findPart(interval.fromName(), interval.toName()))) {
                throw createError(prefix, "change the tags " + TagNames.describe(interval.toString()));
            }
        }
    }

    /** A deletion, or the end of a suppression, concerns every tag. */
    public void checkUserChange() {
        if (prefix != null) {
            throw createError(prefix, "delete, suppress or unsuppress users");
        }
    }

    /** Checks {@code batch}, and returns it in the form that the ranges must apply. */
    public UpdateBatch restrictBatch(UpdateBatch batch) {
        checkBatch(batch);
        return allowsNewUsers ? batch : batch.restrictToKnownUsers();
    }

    public void checkBatch(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); prefix != null && update.next(); ) {
            switch (update.getKind()) {
                case ADD, REMOVE, CLEAR, DROP, PUT, INCREMENT -> checkTag(update.getTag());
                case ASSIGN, UNASSIGN -> checkTags(TagSet.ofPrefix(update.getPrefix()));
                case DELETE_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS -> checkUserChange();
                // Any add makes its users known too.
                case ADD_KNOWN_USERS -> {}
            }
        }
    }

    /** Gives each prefix its own producer IDs, since a high sequence makes the ranges skip the writes of another with that ID. */
    public WriteOptions qualifyProducer(WriteOptions options) {
        if (prefix == null || options.producerId() == null) {
            return options;
        }
        return new WriteOptions(
                getNamespace() + options.producerId(), options.sequence(), options.timeout(), options.trace());
    }

    /** Returns what precedes the producer IDs and stream names of this scope inside the cluster. */
    public String getNamespace() {
        if (prefix == null) {
            return "";
        }
        byte[] hash = Checksums.createSha256().digest(prefix.getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().formatHex(hash, 0, Long.BYTES) + "/";
    }

    private static OrthantException createError(String prefix, String action) {
        return new OrthantException(
                ErrorCode.FORBIDDEN,
                "the token is limited to the tag prefix " + TagNames.describe(prefix) + ", so it cannot " + action);
    }
}

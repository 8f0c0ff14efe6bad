package io.orthant.server.replica.range;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagSwitch;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagChange;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One applied version of a range (I3).
 *
 * @param leasedData null in the event loop's views, since a worker may be editing the tags; a {@link ViewLease} has it
 * @param leaderTerm the term that the replica leads, if it has applied an entry of that term; otherwise 0
 * @param metadata empty except in the system range
 * @param tagRegistry empty except in the first range
 * @param clockMillis see {@link RangeImage}
 */
public record ReadView(
        RangeDescriptor descriptor,
        long appliedIndex,
        long leaderTerm,
        @Nullable RangeVersion leasedData,
        Map<String, String> metadata,
        RangeAttributes attributes,
        TagVersions tagVersions,
        TagOperationRegistry tagRegistry,
        StreamTable streams,
        Catalog catalog,
        long clockMillis) {
    /** Returns the tags, and throws unless this view comes from a lease. */
    public RangeVersion data() {
        return Objects.requireNonNull(leasedData, "the view is not leased, so it has no data");
    }

    /**
     * Returns this version as it would be after the switch of those of {@code committedIds} that are staged here. Of the tags, only
     * {@code readTags} may be read. It takes time for each of those, so the event loop must not call it. The caller must release the data of the result.
     */
    public ReadView withCommitted(Collection<Long> committedIds, TagSet readTags) {
        TagVersions versions = tagVersions;
        List<TagSwitch> switches = new ArrayList<>();
        for (TagChange change : tagVersions.staged()) {
            if (committedIds.contains(change.operationId())) {
                versions = versions.withSwitched(change);
                switches.add(change.toSwitch().restrictTo(readTags));
            }
        }
        RangeVersion switched = switches.isEmpty() ? data().retain() : data().withSwitchedTags(switches);
        return new ReadView(
                descriptor,
                appliedIndex,
                leaderTerm,
                switched,
                metadata,
                attributes,
                versions,
                tagRegistry,
                streams,
                catalog,
                clockMillis);
    }

    public ReadView withoutData() {
        return withData(null);
    }

    public ReadView withData(@Nullable RangeVersion newData) {
        return new ReadView(
                descriptor,
                appliedIndex,
                leaderTerm,
                newData,
                metadata,
                attributes,
                tagVersions,
                tagRegistry,
                streams,
                catalog,
                clockMillis);
    }

    public ReadView withLeaderTerm(long term) {
        return new ReadView(
                descriptor,
                appliedIndex,
                term,
                leasedData,
                metadata,
                attributes,
                tagVersions,
                tagRegistry,
                streams,
                catalog,
                clockMillis);
    }
}

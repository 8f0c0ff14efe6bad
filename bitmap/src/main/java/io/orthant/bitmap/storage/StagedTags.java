package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Switches and discards staged copies, which are internal tags under {@link TagKey#toStagedKey}. */
final class StagedTags {
    private StagedTags() {}

    static RangeVersion switchTags(RangeVersion version, TagSwitch tagSwitch) {
        TagSet targets = tagSwitch.targets();
        try (DeltaWriter writer = new DeltaWriter(version)) {
            IdSet newUsers =
                    writer.readMembers(TagKey.of(tagSwitch.newUsersTag()).toStagedKey());
            writer.addKnownUsers(newUsers.openCursor(), false);
            for (TagKey key : listKeys(version, targets, UnaryOperator.identity())) {
                if (!version.hasTag(key.toStagedKey())) {
                    writer.dropTag(key);
                }
            }
            for (TagKey stagedKey : listKeys(version, targets, TagKey::toStagedKey)) {
                writer.replaceTag(stagedKey.toLiveKey(), writer.readMembers(stagedKey));
                writer.dropTag(stagedKey);
            }
            return writer.finish();
        }
    }

    static RangeVersion discardTags(RangeVersion version, TagSet targets) {
        try (DeltaWriter writer = new DeltaWriter(version)) {
            listKeys(version, targets, TagKey::toStagedKey).forEach(writer::dropTag);
            return writer.finish();
        }
    }

    private static List<TagKey> listKeys(RangeVersion version, TagSet tags, UnaryOperator<TagKey> toCopy) {
        return Stream.concat(
                        tags.names().stream().map(TagKey::of).map(toCopy).filter(version::hasTag),
                        tags.prefixes().stream()
                                .map(TagKey::of)
                                .map(toCopy)
                                .flatMap(prefix -> version.streamKeys(prefix, prefix)))
                .distinct()
                .toList();
    }
}

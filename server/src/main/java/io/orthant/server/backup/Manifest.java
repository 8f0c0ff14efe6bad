package io.orthant.server.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Json;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.codec.Checksums;
import io.orthant.server.security.GroupNamespaces;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents of a complete backup.
 *
 * @param files in ascending order; their intervals tile the ID space
 * @param origin for versions 1 to 3 it is derived from {@code backupId} and {@code createdAt}
 * @param catalog null if the cluster never had a definition or a time zone
 * @param groupNamespaces null from release 0.4.0, which also ignores it
 */
public record Manifest(
        int formatVersion,
        String backupId,
        String createdAt,
        Origin origin,
        IdType idType,
        List<FileEntry> files,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable CatalogCopy catalog,
        List<RetentionRule> retentionRules,
        @Nullable GroupNamespaces groupNamespaces) {
    /**
     * Version 1 has no {@code id_type}, and integer IDs. The files of versions 1 and 2 have no stream positions.
     * Versions 1 to 3 have no catalog, no retention rules and no origin.
     */
    static final int FORMAT_VERSION = 4;

    /** Release 0.4.0 writes none, and ignores it. It covers the other fields in their order, without white space. */
    private static final String CHECKSUM_FIELD = "manifest_sha256";

    /**
     * What decides which erasures are later than the backup; see {@link LaterErasures}.
     *
     * @param clusterId {@link #UNKNOWN_CLUSTER} if the backup's release recorded no erasures
     */
    public record Origin(long dataSetId, long clusterId, long startedAtMillis) {
        static final long UNKNOWN_CLUSTER = 0;
    }

    /**
     * One version of one range.
     *
     * @param erasureSequence that of the version's last erasure
     * @param toId exclusive; null if there is no upper bound
     */
    public record FileEntry(
            String name,
            long fromId,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long toId,

            long byteCount,
            String sha256,
            ContentCounts counts,
            long erasureSequence) {
        FileEntry withCounts(ContentCounts newCounts) {
            return new FileEntry(name, fromId, toId, byteCount, sha256, newCounts, erasureSequence);
        }

        IdInterval toInterval() {
            return IdInterval.ofHalfOpen(fromId, toId);
        }
    }

    static Manifest parse(byte[] json) throws IOException {
        JsonNode tree = Json.MAPPER.readTree(json);
        JsonNode checksum = tree instanceof ObjectNode fields ? fields.remove(CHECKSUM_FIELD) : null;
        boolean isDamaged = checksum != null && !checksum.asText().equals(computeChecksum(tree));
        int version = tree.path("format_version").asInt();
        if (version == 1) {
            ((ObjectNode) tree).put("id_type", IdType.INTEGER.getWireName());
        } else if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException("the manifest has format_version " + tree.get("format_version")
                    + ", and this release reads 1 to " + FORMAT_VERSION);
        }
        if (version < 4) {
            ((ObjectNode) tree).putNull("catalog").putArray("retention_rules");
            ((ObjectNode) tree).set("origin", Json.MAPPER.valueToTree(deriveOrigin(tree)));
            tree.path("files").forEach(file -> file.withObject("").put("erasure_sequence", 0));
        }
        ((ObjectNode) tree).putIfAbsent("group_namespaces", NullNode.getInstance());
        Manifest manifest = Json.MAPPER
                .readerFor(Manifest.class)
                .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                .readValue(tree);
        manifest.checkTiling();
        if (isDamaged) {
            throw new IOException("the manifest is damaged: its " + CHECKSUM_FIELD + " differs from its content");
        }
        if (manifest.catalog != null) {
            manifest.catalog.checkContent();
        }
        return manifest;
    }

    /** Each restore of such a backup joins the same data set, so the erasures of one apply to the next. */
    private static Origin deriveOrigin(JsonNode tree) throws IOException {
        try {
            return new Origin(
                    hashBackupId(tree.path("backup_id").asText()),
                    Origin.UNKNOWN_CLUSTER,
                    Instant.parse(tree.path("created_at").asText()).toEpochMilli());
        } catch (DateTimeParseException e) {
            throw new IOException("the manifest has an invalid created_at: " + e.getMessage(), e);
        }
    }

    static long hashBackupId(String backupId) {
        return ByteBuffer.wrap(Checksums.createSha256().digest(backupId.getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }

    byte[] toJson() throws IOException {
        ObjectNode tree = Json.MAPPER.valueToTree(this);
        return Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValueAsBytes(tree.put(CHECKSUM_FIELD, computeChecksum(tree)));
    }

    private static String computeChecksum(JsonNode tree) {
        return HexFormat.of()
                .formatHex(Checksums.createSha256().digest(tree.toString().getBytes(StandardCharsets.UTF_8)));
    }

    void checkTiling() throws IOException {
        Long expectedFromId = 0L;
        for (FileEntry file : files) {
            if (expectedFromId == null || file.fromId() != expectedFromId) {
                throw new IOException("file " + file.name() + " starts at ID " + file.fromId()
                        + ", but the previous file ends at " + expectedFromId);
            }
            expectedFromId = file.toId();
        }
        if (expectedFromId != null) {
            throw new IOException("the manifest has no file for the IDs from " + expectedFromId);
        }
    }

    static ContentCounts sumCounts(List<FileEntry> entries) {
        return entries.stream().map(FileEntry::counts).reduce(ContentCounts.ZERO, ContentCounts::addCounts);
    }

    /** Returns the file bounds between which a range holds at most {@code maxUserCount} users, or those of one file. */
    List<Long> listSplitIds(long maxUserCount) {
        List<Long> splitIds = new ArrayList<>();
        long userCount = 0;
        for (FileEntry file : files) {
            long fileUserCount = file.counts().userCount();
            if (userCount > 0 && fileUserCount > 0 && userCount + fileUserCount > maxUserCount) {
                splitIds.add(file.fromId());
                userCount = 0;
            }
            userCount += fileUserCount;
        }
        return splitIds;
    }

    BackupSummary createSummary(String name) {
        return createSummary(name, sumCounts(files));
    }

    /** @param counts those that a restore has loaded */
    BackupSummary createSummary(String name, ContentCounts counts) {
        return new BackupSummary(
                name,
                createdAt,
                files.size(),
                files.stream().mapToLong(FileEntry::byteCount).sum(),
                counts.userCount(),
                counts.pairCount(),
                sumCounts(files).userCount() - counts.userCount(),
                Long.toHexString(origin.dataSetId),
                origin.clusterId == Origin.UNKNOWN_CLUSTER ? null : Long.toHexString(origin.clusterId),
                null);
    }
}

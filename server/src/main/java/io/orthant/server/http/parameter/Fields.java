package io.orthant.server.http.parameter;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.security.Role;
import java.util.List;
import java.util.function.Supplier;

/** The parameters of the HTTP API. */
public final class Fields {
    /** What an import does with a tag's existing members. */
    public enum ImportMode {
        ADD,
        REPLACE
    }

    /** A day: longer than any drain, and far from overflowing in nanoseconds. */
    private static final int MAX_TIMEOUT_MILLIS = 86_400_000;

    private static final int MAX_PAGE_SIZE = 1_000_000;

    static final String UPDATES_NAME = "updates";

    public static final Field<Integer> TIMEOUT_MS = Field.ofPositiveInteger("timeout_ms", MAX_TIMEOUT_MILLIS);
    public static final Field<Boolean> IDS_AS_STRINGS = Field.ofBoolean("ids_as_strings");

    public static final Field<String> EXPRESSION = Field.ofText("expression");
    public static final Field<List<String>> EXPRESSIONS = Field.ofList("expressions", JsonValues::readText);
    public static final Field<Long> FROM_ID = new Field<>("from_id", false, JsonValues::readId);

    /** The exclusive {@code to_id} minus one, since 2^63 is a valid bound. */
    public static final Field<Long> LAST_ID = new Field<>("to_id", false, JsonValues::readLastId);

    public static final Field<Boolean> ALLOW_UNKNOWN_TAGS = Field.ofBoolean("allow_unknown_tags");
    public static final Field<String> TODAY = new Field<>("today", true, JsonValues::readDate);
    public static final Field<Integer> LIMIT = Field.ofPositiveInteger("limit", MAX_PAGE_SIZE);
    public static final Field<Integer> TOP = Field.ofPositiveInteger("top", Integer.MAX_VALUE);
    public static final Field<String> PREFIX = new Field<>("prefix", true, JsonValues::readPrefix);
    public static final Field<String> FROM_TAG = new Field<>("from_tag", true, JsonValues::readPrefix);
    public static final Field<String> TO_TAG = new Field<>("to_tag", true, JsonValues::readPrefix);
    public static final Field<String> TAG = Field.ofTag("tag");
    public static final Field<List<String>> TAGS = Field.ofList("tags", JsonValues::readTag);
    public static final Field<String> VERSION = Field.ofText("version");
    public static final Field<ExportFormat> EXPORT_FORMAT = Field.ofEnum("format", ExportFormat.class);

    public static final Field<String> PRODUCER_ID = Field.ofText("producer_id");
    public static final Field<Long> SEQUENCE = new Field<>("sequence", false, JsonValues::readId);
    public static final Field<Long> REPLACE_ID = new Field<>("replace_id", false, JsonValues::readId);
    public static final Field<Boolean> IF_ABSENT = Field.ofBoolean("if_absent");
    public static final Field<Boolean> SUPPRESS = Field.ofBoolean("suppress");
    public static final Field<ImportFormat> IMPORT_FORMAT = Field.ofEnum("format", ImportFormat.class);
    public static final Field<ImportMode> IMPORT_MODE = Field.ofEnum("mode", ImportMode.class);
    public static final Field<Boolean> ALLOW_EMPTY = Field.ofBoolean("allow_empty");
    public static final Field<Boolean> ALLOW_SHRINK = Field.ofBoolean("allow_shrink");
    public static final Field<Boolean> ALLOW_MIXED_IDS = Field.ofBoolean("allow_mixed_ids");
    public static final Field<String> ID_COLUMN = Field.ofText("id_column");
    public static final Field<String> TAG_COLUMNS = Field.ofText("tag_columns");
    public static final Field<String> VALUE_COLUMNS = Field.ofText("value_columns");
    public static final Field<Boolean> UPSERT = Field.ofBoolean("upsert");
    public static final Field<String> LIST_SEPARATOR = Field.ofText("list_separator");
    public static final Field<String> TAG_TEMPLATE = Field.ofText("tag_template");
    public static final Field<String> SUM_COLUMN = Field.ofText("sum_column");
    public static final Field<Boolean> COUNT_ROWS = Field.ofBoolean("count_rows");
    public static final Field<String> INCREMENT_ID = Field.ofText("increment_id");
    public static final Field<String> TIME_ZONE = Field.ofText("time_zone");

    public static final Field<Long> AT_ID = new Field<>("at_id", false, JsonValues::readId);
    public static final Field<Long> RANGE_ID = new Field<>("range_id", false, JsonValues::readId);
    public static final Field<Boolean> PREPARE = Field.ofBoolean("prepare");
    public static final Field<Long> FENCING_TOKEN = new Field<>("fencing_token", false, JsonValues::readId);
    public static final Field<String> FROM_NODE = Field.ofText("from_node");
    public static final Field<String> TO_NODE = Field.ofText("to_node");
    public static final Field<String> NODE_ID = Field.ofText("node_id");
    public static final Field<List<String>> EXCLUDE = Field.ofList("exclude", JsonValues::readText);
    public static final Field<List<Long>> ALLOW_EMPTY_RANGES = Field.ofList("allow_empty_ranges", JsonValues::readId);
    public static final Field<Boolean> CONFIRM = Field.ofBoolean("confirm");
    public static final Field<IdType> ID_TYPE = Field.ofEnum("id_type", IdType.class);
    public static final Field<Integer> NODE_COUNT = Field.ofPositiveInteger("node_count", Integer.MAX_VALUE);
    public static final Field<Long> MAX_IDLE_SECONDS =
            new Field<>("max_idle_seconds", false, parser -> JsonValues.readPositiveInteger(parser, Long.MAX_VALUE));
    public static final Field<String> TAG_PREFIX = new Field<>("tag_prefix", true, JsonValues::readPrefix);
    public static final Field<Boolean> ALLOW_NEW_USERS = Field.ofBoolean("allow_new_users");
    public static final Field<String> NAME = Field.ofText("name");
    public static final Field<List<Role>> ROLES =
            Field.ofList("roles", parser -> JsonValues.readEnum(parser, Role.class));

    private Fields() {}

    /** {@code scheme} is called for each request, because a node learns the ID type only when its cluster is founded. */
    public static Field<Updates> createUpdates(Supplier<IdScheme> scheme) {
        return new Field<>(UPDATES_NAME, false, new UpdatesReader.FieldReader(scheme));
    }

    public static Field<IdSet> createUserIds(Supplier<IdScheme> scheme) {
        return new Field<>("user_ids", false, parser -> UpdatesReader.readUserIds(parser, scheme.get()));
    }
}

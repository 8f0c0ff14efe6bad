package io.orthant.server.replica.tags;

import io.netty.buffer.ByteBufUtil;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import java.util.Collection;

/** A change of whole tags, or of the definitions, in all ranges. */
public sealed interface TagOperation {
    TagSet targets();

    /** Makes the result of {@code expression} the members of {@code tag}; unknown tags read as empty. Only {@link #parseExpression} can read the expression. */
    record Save(String tag, String expression, TagSet sources, boolean readsKnownUsers) implements TagOperation {
        /**
         * Starts an expression whose tag ranges select as they do since log format 4. An entry does not name its format, and no
         * valid expression starts with this character.
         */
        private static final String FORMAT_4_MARK = "\u0004";

        /** Starts an expression whose tag ranges have one varying field. Release 0.4.0 cannot read it. */
        private static final String ONE_FIELD_MARK = "\u0005";

        public static Save parse(String tag, String expression) {
            return parse(tag, expression, true);
        }

        /** Without {@code hasOneFieldRanges}, tag ranges select as in release 0.4.0, whose replicas may have to apply the save. */
        public static Save parse(String tag, String expression, boolean hasOneFieldRanges) {
            Expression parsed = ExpressionParser.parse(expression);
            boolean needsMark = !parsed.equals(ExpressionParser.parseFormat3(expression));
            String mark = hasOneFieldRanges ? ONE_FIELD_MARK : FORMAT_4_MARK;
            return new Save(
                    tag,
                    needsMark ? mark + expression : expression,
                    TagSet.of(parsed),
                    Plan.compile(parsed).readsKnownUsers());
        }

        public Expression parseExpression() {
            if (expression.startsWith(ONE_FIELD_MARK)) {
                return ExpressionParser.parse(expression.substring(ONE_FIELD_MARK.length()));
            }
            return expression.startsWith(FORMAT_4_MARK)
                    ? ExpressionParser.parseFormat4(expression.substring(FORMAT_4_MARK.length()))
                    : ExpressionParser.parseFormat3(expression);
        }

        @Override
        public TagSet targets() {
            return TagSet.ofName(tag);
        }
    }

    /** Empties the targets, creates the named ones, and adds the members that are staged after that. */
    record Replace(TagSet targets) implements TagOperation {}

    record Drop(TagSet targets) implements TagOperation {}

    /** A drop whose coordinator commits it only if no range has added to or replaced a target in the last {@code maxIdleSeconds}. */
    record DropIdle(TagSet targets, long maxIdleSeconds) implements TagOperation {}

    /** Applies an encoded {@code CatalogUpdate}. It changes no tag, and waits only for other operations of this kind. */
    record Define(String update) implements TagOperation {
        /** What a coordinator locks, since it plans the update under the lock. */
        public static final Define UNPLANNED = new Define("");

        @Override
        public TagSet targets() {
            return TagSet.EMPTY;
        }
    }

    /**
     * Returns whether two attempts of one request may drive this operation together, as when a client hedges. Those of a
     * replace would mix their inputs, and those of a definition their plans, so the later one aborts the earlier.
     */
    default boolean isSharable() {
        return !(this instanceof Replace || this instanceof Define);
    }

    /** Returns whether one of the two writes what the other reads or writes, so that they must run in turn. */
    default boolean conflictsWith(TagOperation other) {
        return targets().overlaps(other.targets())
                || readsResultOf(other)
                || other.readsResultOf(this)
                || (this instanceof Define && other instanceof Define);
    }

    /** Returns whether the operation is too large to be logged at each poll for its locks, or by all open operations at once. */
    default boolean isLarge() {
        return estimateEncodedBytes() > 16 << 10;
    }

    /** Returns about the size of this operation in a message or a log entry. */
    default long estimateEncodedBytes() {
        return estimateEncodedBytes(targets())
                + switch (this) {
                    case Save save -> ByteBufUtil.utf8Bytes(save.expression()) + estimateEncodedBytes(save.sources());
                    case Define(String update) -> update.length();
                    case Replace _, Drop _, DropIdle _ -> 0;
                };
    }

    static long estimateEncodedBytes(TagSet tags) {
        return estimateEncodedBytes(tags.streamStrings().toList());
    }

    static long estimateEncodedBytes(Collection<String> names) {
        return names.stream()
                .mapToLong(name -> Short.BYTES + (long) ByteBufUtil.utf8Bytes(name))
                .sum();
    }

    private boolean readsResultOf(TagOperation other) {
        return this instanceof Save save
                && (save.sources().overlaps(other.targets()) || (save.readsKnownUsers() && other instanceof Replace));
    }
}

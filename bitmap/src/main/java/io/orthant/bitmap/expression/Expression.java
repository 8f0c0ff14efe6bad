package io.orthant.bitmap.expression;

import java.math.BigDecimal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A parsed set expression. The parser's limits bound its depth to a few hundred nodes, so recursion over it is safe. */
public sealed interface Expression {
    /** A leaf that names tags. */
    sealed interface TagTerm extends Expression {}

    /** The members of one tag; {@code name} is normalized. */
    record Tag(String name) implements TagTerm {}

    /** One argument for each matching tag. It occurs only as a direct operand of {@link Or}, {@link AtLeast} or a sum. */
    sealed interface TagMatcher extends TagTerm {
        /** Returns a text, possibly empty, with which every matching name starts. */
        String prefix();
    }

    /** Matches every tag with the prefix. */
    record Pattern(String prefix) implements TagMatcher {}

    /** Matches the tags from {@code first} through {@code last}, as {@code bounds} selects them. */
    record TagRange(String first, String last, TagBounds bounds) implements TagMatcher {
        public TagRange(String first, String last) {
            this(first, last, TagBounds.of(first, last));
        }

        /** Ends before the first digit, since in a log of format 4 a number in between may have other digits or leading zeros. */
        @Override
        public String prefix() {
            int length = 0;
            while (length < Math.min(first.length(), last.length())
                    && first.codePointAt(length) == last.codePointAt(length)
                    && !TagNames.isDigit(first.charAt(length))) {
                length = first.offsetByCodePoints(length, 1);
            }
            return first.substring(0, length);
        }
    }

    /** The known users whose hash of ID and {@code salt} falls in the buckets {@code [fromBucket, toBucket)}. */
    record Sample(int fromBucket, int toBucket, String salt) implements Expression {
        /** A percentage has four decimals. */
        public static final int BUCKET_COUNT = 1_000_000;
    }

    /** The users who have {@code quantity}, and for whom it compares so with {@code constant}. Its children are the quantity's terms. */
    record Comparison(Quantity quantity, Operator operator, BigDecimal constant) implements Expression {
        public Comparison {
            constant = constant.stripTrailingZeros();
        }
    }

    /** All known users. */
    record All() implements Expression {}

    /** All known users except those in {@code operand}. */
    record Not(Expression operand) implements Expression {}

    /** An intersection; {@code a BUT NOT b} is {@code And(a, Not(b))}. */
    record And(List<Expression> operands) implements Expression {
        public And {
            operands = List.copyOf(operands);
        }
    }

    /** A union, written with {@code OR} or {@code ANY}; the latter may have a single operand. */
    record Or(List<Expression> operands) implements Expression {
        public Or {
            operands = List.copyOf(operands);
        }
    }

    /** The users in an odd number of the operands. */
    record Xor(List<Expression> operands) implements Expression {
        public Xor {
            operands = List.copyOf(operands);
        }
    }

    /** The users in at least {@code threshold} operands. An operand that is written twice counts twice. */
    record AtLeast(int threshold, List<Expression> operands) implements Expression {
        public AtLeast {
            operands = List.copyOf(operands);
        }
    }

    /** Returns the direct operands. */
    default List<Expression> getChildren() {
        return switch (this) {
            case TagTerm _, Sample _, All _ -> List.of();
            case Comparison comparison -> List.copyOf(comparison.quantity().terms());
            case Not not -> List.of(not.operand());
            case And and -> and.operands();
            case Or or -> or.operands();
            case Xor xor -> xor.operands();
            case AtLeast atLeast -> atLeast.operands();
        };
    }

    /** Returns the distinct tag names, in order of first appearance. */
    default List<String> listTags() {
        Set<String> names = new LinkedHashSet<>();
        visitTagTerms(term -> {
            if (term instanceof Tag tag) {
                names.add(tag.name());
            }
        });
        return List.copyOf(names);
    }

    /** Returns the distinct prefixes of patterns and tag ranges, in order of first appearance. */
    default List<String> listPrefixes() {
        Set<String> prefixes = new LinkedHashSet<>();
        visitTagTerms(term -> {
            if (term instanceof TagMatcher matcher) {
                prefixes.add(matcher.prefix());
            }
        });
        return List.copyOf(prefixes);
    }

    default void visitTagTerms(Consumer<TagTerm> visitor) {
        if (this instanceof TagTerm term) {
            visitor.accept(term);
        }
        for (Expression child : getChildren()) {
            child.visitTagTerms(visitor);
        }
    }
}

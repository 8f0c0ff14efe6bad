package io.orthant.bitmap.expression;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A parsed set expression. The parser's limits bound its depth to a few hundred nodes, so recursion over it is safe. */
public sealed interface Expression {
    /** The members of one tag; {@code name} is normalized. */
    record Tag(String name) implements Expression {}

    /**
     * One argument for each tag whose name starts with {@code prefix}, which may be empty. It occurs only as a direct
     * operand of {@link Or} or {@link AtLeast}.
     */
    record Pattern(String prefix) implements Expression {}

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
            case Tag _, Pattern _, All _ -> List.of();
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
        visitNodes(node -> {
            if (node instanceof Tag tag) {
                names.add(tag.name());
            }
        });
        return List.copyOf(names);
    }

    /** Returns the distinct prefixes of patterns, in order of first appearance. */
    default List<String> listPrefixes() {
        Set<String> prefixes = new LinkedHashSet<>();
        visitNodes(node -> {
            if (node instanceof Pattern pattern) {
                prefixes.add(pattern.prefix());
            }
        });
        return List.copyOf(prefixes);
    }

    private void visitNodes(Consumer<Expression> visitor) {
        visitor.accept(this);
        for (Expression child : getChildren()) {
            child.visitNodes(visitor);
        }
    }
}

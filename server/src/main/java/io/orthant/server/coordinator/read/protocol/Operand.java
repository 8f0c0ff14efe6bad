package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagNames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A term of an expression that must match an existing tag: a name, a pattern or a tag range. */
public record Operand(Expression.TagTerm term) {
    /** Returns the distinct operands of {@code expressions}, in an order on which all nodes agree. */
    public static List<Operand> listAll(List<Expression> expressions) {
        Set<Operand> operands = new LinkedHashSet<>();
        for (Expression expression : expressions) {
            expression.visitTagTerms(term -> operands.add(new Operand(term)));
        }
        return List.copyOf(operands);
    }

    public boolean isTag() {
        return term instanceof Expression.Tag;
    }

    /** Returns the text by which a response lists this operand. */
    public String getName() {
        return format(UnaryOperator.identity());
    }

    /** Returns the text for an error message. */
    public String describe() {
        return (term instanceof Expression.Pattern ? "the pattern " : "") + format(TagNames::describe);
    }

    /** Returns an expression whose only operand is this one. */
    public String toExpression() {
        return "ANY(" + toArgument() + ")";
    }

    /** Returns the text of this operand among the arguments of a function. */
    public String toArgument() {
        return format(TagNames::quote);
    }

    private String format(UnaryOperator<String> quoter) {
        return switch (term) {
            case Expression.Tag tag -> quoter.apply(tag.name());
            case Expression.Pattern pattern -> quoter.apply(pattern.prefix()) + "*";
            case Expression.TagRange range -> quoter.apply(range.first()) + " TO " + quoter.apply(range.last());
        };
    }
}

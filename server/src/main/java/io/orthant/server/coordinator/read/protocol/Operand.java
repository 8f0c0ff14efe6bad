package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagNames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A tag name or the prefix of a pattern. */
public record Operand(String name, boolean isPrefix) {
    /** Returns the distinct operands of {@code expressions}, in an order on which all nodes agree. */
    public static List<Operand> listAll(List<Expression> expressions) {
        Set<Operand> operands = new LinkedHashSet<>();
        for (Expression expression : expressions) {
            expression.listTags().forEach(name -> operands.add(new Operand(name, false)));
            expression.listPrefixes().forEach(prefix -> operands.add(new Operand(prefix, true)));
        }
        return List.copyOf(operands);
    }

    /** Returns an expression whose only operand is this one. */
    public String toExpression() {
        return isPrefix ? "ANY(" + (name.isEmpty() ? "\"\"" : TagNames.quote(name)) + "*)" : TagNames.quote(name);
    }
}

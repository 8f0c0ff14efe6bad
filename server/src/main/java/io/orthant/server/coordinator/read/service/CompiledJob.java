package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.util.List;

/** A job with a plan for each expression, and the operands that it checks. Immutable. */
record CompiledJob(Job job, List<Plan> plans, List<Operand> operands) {
    /** The coordinator has validated the expressions. */
    static CompiledJob compile(Job job) {
        List<Expression> expressions = job.kind() == Job.Kind.SUGGEST_TAGS
                ? List.of()
                : job.arguments().stream().map(ExpressionParser::parse).toList();
        return new CompiledJob(
                job,
                job.getValueCount() == 0
                        ? List.of()
                        : expressions.stream().map(Plan::compile).toList(),
                job.operandCount() == 0 ? List.of() : Operand.listAll(expressions));
    }
}

package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import java.util.ArrayList;
import java.util.List;

/** A job with a plan for each expression, and all that it reads. Immutable. */
record CompiledJob(Job job, List<Plan> plans, List<Operand> operands, CheckedDays days, boolean readsKnownUsers) {
    /** The Java heap of an expression's tree, plan and operands, for one with names of a single character. */
    private static final long BYTES_PER_CHARACTER = 64;

    static long estimateBytes(String expression) {
        return BYTES_PER_CHARACTER * expression.length();
    }

    /** The coordinator has validated the expressions. */
    static CompiledJob compile(Job job) {
        List<Expression> expressions =
                job.getExpressions().stream().map(ExpressionParser::parse).toList();
        List<Plan> plans = job.getValueCount() == 0
                ? List.of()
                : expressions.stream().map(Plan::compile).toList();
        // A job without values may pin the versions for a breakdown, whose audience is its first expression.
        boolean readsKnownUsers = plans.isEmpty()
                ? !expressions.isEmpty() && Plan.compile(expressions.getFirst()).readsKnownUsers()
                : plans.stream().anyMatch(Plan::readsKnownUsers);
        List<Operand> operands = Operand.listAll(expressions);
        CheckedDays days = job.operandCount() > operands.size() ? CheckedDays.of(operands) : CheckedDays.NONE;
        return new CompiledJob(job, plans, operands, days, readsKnownUsers);
    }

    /** Returns the operands that are looked up for the check for missing tags. */
    List<Operand> getCheckedOperands() {
        return job.operandCount() == 0 ? List.of() : operands;
    }

    /** Returns the tags that the job, and later requests under its pin, may read. */
    TagSet getReadTags() {
        TagSet tags = TagSet.of(new Expression.Or(
                operands.stream().<Expression>map(Operand::term).toList()));
        List<String> prefixes = new ArrayList<>(tags.prefixes());
        String listedPrefix = job.findListedPrefix();
        if (listedPrefix != null) {
            prefixes.add(listedPrefix);
        }
        return new TagSet(tags.names(), prefixes);
    }

    /** Returns whether the job joins the pass of other counts, which reads no staged copy. */
    boolean sharesPass() {
        return job.computation() instanceof Computation.Count
                && job.committedIds().isEmpty();
    }
}

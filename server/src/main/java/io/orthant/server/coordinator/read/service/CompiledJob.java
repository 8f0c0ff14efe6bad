package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job with a plan for each expression, and all that it reads. It remembers the outcome of its check for missing tags and its digest,
 * so a repeat looks up no name while the {@link TagState} stays the same. Any thread may call it.
 */
final class CompiledJob {
    private record Terms(List<Operand> operands, CheckedDays days) {}

    /** A range within {@code bounds} has had each operand and day. */
    private record PassedCheck(TagState state, IdInterval bounds) {}

    private record StateDigest(TagState state, OperationDigest digest) {}

    /** The Java heap of an expression's tree, plan and operands, for one with names of a single character. */
    private static final long BYTES_PER_CHARACTER = 64;

    private final Job job;
    private final List<Plan> plans;
    private final boolean readsKnownUsers;
    private @Nullable Terms terms;
    private volatile @Nullable PassedCheck passedCheck;
    private volatile @Nullable StateDigest digest;

    static long estimateBytes(String expression) {
        return BYTES_PER_CHARACTER * expression.length();
    }

    /** The coordinator has validated the expressions. */
    CompiledJob(Job job) {
        this.job = job;
        List<Expression> expressions = parseExpressions();
        plans = job.getValueCount() == 0
                ? List.of()
                : expressions.stream().map(Plan::compile).toList();
        // A job without values may pin the versions for a breakdown, whose audience is its first expression.
        readsKnownUsers = plans.isEmpty()
                ? !expressions.isEmpty() && Plan.compile(expressions.getFirst()).readsKnownUsers()
                : plans.stream().anyMatch(Plan::readsKnownUsers);
        terms = listTerms(expressions);
    }

    /** It may be that of another client. */
    Job job() {
        return job;
    }

    List<Plan> plans() {
        return plans;
    }

    boolean readsKnownUsers() {
        return readsKnownUsers;
    }

    List<Operand> operands() {
        return getTerms().operands;
    }

    CheckedDays days() {
        return getTerms().days;
    }

    /** Frees about half of the memory. The expressions are parsed again if their operands are needed. */
    synchronized void releaseOperands() {
        terms = null;
    }

    boolean hasPassedCheck(TagState state, IdInterval bounds) {
        PassedCheck passed = passedCheck;
        return passed != null && passed.state.equals(state) && passed.bounds.equals(bounds);
    }

    void recordPassedCheck(TagState state, IdInterval bounds) {
        passedCheck = new PassedCheck(state, bounds);
    }

    /** Returns the digest on a version with {@code state} and {@code versions}. The job must read no staged copy. */
    OperationDigest getDigest(TagState state, TagVersions versions) {
        StateDigest known = digest;
        if (known == null || !known.state.equals(state)) {
            known = new StateDigest(state, DigestBuilder.computeDigest(this, versions, versions));
            digest = known;
        }
        return known.digest;
    }

    /** Returns the operands that are looked up for the check for missing tags. */
    List<Operand> getCheckedOperands() {
        return job.operandCount() == 0 ? List.of() : operands();
    }

    /** Returns the tags that the job, and later requests under its pin, may read. */
    TagSet getReadTags() {
        TagSet tags = TagSet.of(new Expression.Or(
                operands().stream().<Expression>map(Operand::term).toList()));
        List<String> prefixes = new ArrayList<>(tags.prefixes());
        String listedPrefix = job.findListedPrefix();
        if (listedPrefix != null) {
            prefixes.add(listedPrefix);
        }
        return new TagSet(tags.names(), prefixes);
    }

    /** Returns whether the job joins the pass of other counts, which reads no staged copy. */
    static boolean sharesPass(Job job) {
        return job.computation() instanceof Computation.Count
                && job.committedIds().isEmpty();
    }

    private synchronized Terms getTerms() {
        if (terms == null) {
            terms = listTerms(parseExpressions());
        }
        return terms;
    }

    private List<Expression> parseExpressions() {
        return job.getExpressions().stream().map(ExpressionParser::parse).toList();
    }

    private Terms listTerms(List<Expression> expressions) {
        List<Operand> operands = Operand.listAll(expressions);
        return new Terms(operands, job.operandCount() > operands.size() ? CheckedDays.of(operands) : CheckedDays.NONE);
    }
}

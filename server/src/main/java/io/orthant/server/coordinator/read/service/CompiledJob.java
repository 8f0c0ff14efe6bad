package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.coordinator.read.protocol.CheckedDays;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.OperationDigest;
import io.orthant.server.replica.tags.TagVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job with a plan for each expression, and all that it reads. It remembers the outcome of its check for missing tags and its digest,
 * so a repeat looks up no name while the {@link TagState} stays the same. Any thread may call it.
 */
final class CompiledJob {
    /** @param keys has the key of each operand that is a name, which the plans share unless the expressions were parsed again */
    private record Terms(List<Operand> operands, List<@Nullable TagKey> keys, CheckedDays days) {}

    /** A range within {@code bounds} has had each operand and day. */
    private record PassedCheck(TagState state, IdInterval bounds) {}

    private record StateDigest(TagState state, OperationDigest digest) {}

    /** The Java heap of an expression's tree, plan and operands, for one with names of a single character. */
    private static final long BYTES_PER_CHARACTER = 64;

    private final Job job;
    private final List<Plan> plans;
    private final boolean readsKnownUsers;
    private @Nullable Terms terms;
    private volatile boolean hasUnresolvedNames;
    private volatile @Nullable PassedCheck passedCheck;
    private @Nullable StateDigest digest;

    static long estimateBytes(String expression) {
        return BYTES_PER_CHARACTER * expression.length();
    }

    /** The coordinator has validated the expressions. */
    CompiledJob(Job job) {
        this.job = job;
        List<Expression> expressions = parseExpressions();
        Map<String, TagKey> keysByName = new HashMap<>();
        plans = job.getValueCount() == 0
                ? List.of()
                : expressions.stream()
                        .map(expression ->
                                Plan.compile(expression, name -> keysByName.computeIfAbsent(name, TagKey::of)))
                        .toList();
        // A job without values may pin versions for later requests. Its first expression reads the known users if any
        // of those does.
        readsKnownUsers = plans.isEmpty()
                ? !expressions.isEmpty() && Plan.compile(expressions.getFirst()).readsKnownUsers()
                : plans.stream().anyMatch(Plan::readsKnownUsers);
        terms = listTerms(expressions, keysByName);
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

    /** Returns the keys of the {@link #operands}, and null for a pattern or a tag range. */
    List<@Nullable TagKey> provideKeys(TagDictionary dictionary) {
        List<@Nullable TagKey> keys = getTerms().keys;
        resolveNames(dictionary);
        return keys;
    }

    /** Looks the names up together and once, instead of one by one in each of the ranges that start at the same time. */
    void resolveNames(TagDictionary dictionary) {
        if (hasUnresolvedNames) {
            synchronized (this) {
                if (hasUnresolvedNames && terms != null) {
                    TagKey.findIds(
                            dictionary,
                            terms.keys.stream().filter(Objects::nonNull).toList());
                }
                hasUnresolvedNames = false;
            }
        }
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
    synchronized OperationDigest getDigest(TagState state, TagVersions versions) {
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
            terms = listTerms(parseExpressions(), Map.of());
        }
        return terms;
    }

    private List<Expression> parseExpressions() {
        return job.getExpressions().stream()
                .map(ExpressionParser::parseReceived)
                .toList();
    }

    private Terms listTerms(List<Expression> expressions, Map<String, TagKey> keysByName) {
        List<Operand> operands = Operand.listAll(expressions);
        List<@Nullable TagKey> keys = new ArrayList<>(operands.size());
        for (Operand operand : operands) {
            keys.add(
                    operand.term() instanceof Expression.Tag(String name)
                            ? Objects.requireNonNullElseGet(keysByName.get(name), () -> TagKey.of(name))
                            : null);
        }
        hasUnresolvedNames = true;
        return new Terms(
                operands, keys, CheckedDays.ofCount(operands, Math.max(0, job.operandCount() - operands.size())));
    }
}

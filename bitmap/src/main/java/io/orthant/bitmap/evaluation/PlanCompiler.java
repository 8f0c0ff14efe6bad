package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Translates an expression into steps. Registers form a stack: a method that is given a register may also overwrite all
 * higher ones.
 */
final class PlanCompiler {
    final List<Step> steps = new ArrayList<>();
    int registerCount = Window.MASK_REGISTER + 1;
    boolean readsKnownUsers;

    /** Returns an intersection that equals {@code expression} once the steps have run. */
    Intersection compileIntersection(Expression expression, int firstRegister) {
        Set<Expression> included = new LinkedHashSet<>();
        List<Expression> excluded = new ArrayList<>();
        collectFactors(expression, included, excluded);
        List<Step> filters = new ArrayList<>();
        extractSamples(included, false, firstRegister, filters);
        extractSamples(excluded, true, firstRegister, filters);
        // Every tag is a subset of the known users, so those are read only if nothing else bounds the result.
        if (included.isEmpty()) {
            included.add(new Expression.All());
        }
        List<Expression> factors = new ArrayList<>(included);
        if (!excluded.isEmpty()) {
            factors.add(new Expression.Or(excluded));
        }
        List<Clause> clauses = new ArrayList<>();
        int register = firstRegister;
        for (int index = 0; index < factors.size(); index++) {
            if (clauses.size() == Intersection.MAX_CLAUSES) {
                addStep(new Intersection(clauses).createStep(firstRegister, false), firstRegister);
                clauses = new ArrayList<>(List.of(Clause.ofRegisters(firstRegister)));
                register = firstRegister + 1;
            }
            clauses.add(compileUnion(factors.get(index), register, index == included.size()));
            register += clauses.getLast().registers().size();
        }
        if (filters.isEmpty()) {
            return new Intersection(clauses);
        }
        addStep(new Intersection(clauses).createStep(firstRegister, false), firstRegister);
        steps.addAll(filters);
        return new Intersection(List.of(Clause.ofRegisters(firstRegister)));
    }

    /** Turns the samples among {@code factors} into filters, so that only the users in all other factors are hashed. */
    private static void extractSamples(
            Collection<Expression> factors, boolean isExcluded, int register, List<Step> filters) {
        for (Iterator<Expression> iterator = factors.iterator(); iterator.hasNext(); ) {
            if (iterator.next() instanceof Expression.Sample sample) {
                filters.add(SampleStep.create(sample, isExcluded, register));
                iterator.remove();
            }
        }
    }

    private static void collectFactors(Expression expression, Set<Expression> included, List<Expression> excluded) {
        switch (expression) {
            case Expression.All _ -> {}
            case Expression.And and -> and.operands().forEach(operand -> collectFactors(operand, included, excluded));
            case Expression.Not(Expression.Not(Expression operand)) -> collectFactors(operand, included, excluded);
            case Expression.Not not -> excluded.add(not.operand());
            default -> included.add(expression);
        }
    }

    /** Returns a clause of a few tags, and of {@code register} if other terms have been accumulated there. */
    private Clause compileUnion(Expression expression, int register, boolean isExcluded) {
        Set<TagKey> tagSet = new LinkedHashSet<>();
        Set<Expression> others = new LinkedHashSet<>();
        collectTerms(expression, tagSet, others);
        List<TagKey> tags = List.copyOf(tagSet);
        if (others.isEmpty() && tags.size() <= Clause.MAX_TAGS) {
            return new Clause(tags, List.of(), isExcluded);
        }
        Function<Clause, Step> tagAdder = group -> createUnionStep(
                new Clause(
                        group.tags(),
                        Stream.concat(Stream.of(register), group.registers().stream())
                                .toList(),
                        false),
                register);
        Expression first = others.stream()
                .filter(term -> !(term instanceof Expression.TagMatcher))
                .findFirst()
                .orElse(null);
        if (first == null) {
            addStep(Step.fillRegister(register, 0), register);
        } else {
            compileInto(first, register);
            others.remove(first);
        }
        for (Expression term : others) {
            if (term instanceof Expression.TagMatcher matcher) {
                steps.add(new PatternStep(matcher, 1, tagAdder));
            } else {
                compileInto(term, register + 1);
                steps.add(createUnionStep(Clause.ofRegisters(register, register + 1), register));
            }
        }
        int directCount = Math.min(tags.size(), Clause.MAX_TAGS);
        steps.addAll(createGroupSteps(tags.subList(directCount, tags.size()), tagAdder));
        return new Clause(tags.subList(0, directCount), List.of(register), isExcluded);
    }

    private void collectTerms(Expression expression, Set<TagKey> tags, Set<Expression> others) {
        if (expression instanceof Expression.Tag tag) {
            tags.add(TagKey.of(tag.name()));
        } else if (expression instanceof Expression.All) {
            tags.add(TagKey.KNOWN_USERS);
            readsKnownUsers = true;
        } else if (expression instanceof Expression.Or
                || (expression instanceof Expression.AtLeast atLeast && atLeast.threshold() == 1)) {
            expression.getChildren().forEach(operand -> collectTerms(operand, tags, others));
        } else {
            others.add(expression);
        }
    }

    private void compileInto(Expression expression, int register) {
        switch (expression) {
            case Expression.Xor xor -> compileCounter(Counter.ofParity(register), xor.operands(), register);
            case Expression.AtLeast(int threshold, List<Expression> operands)
            when threshold > 1 ->
                compileCounter(Counter.ofThreshold(register, limitThreshold(threshold, operands)), operands, register);
            default -> addStep(compileIntersection(expression, register).createStep(register, false), register);
        }
    }

    /** Returns the lowest threshold with the same result, since each of its binary digits takes a register. */
    private static int limitThreshold(int threshold, List<Expression> operands) {
        return operands.stream().anyMatch(Expression.TagMatcher.class::isInstance)
                ? threshold
                : Math.min(threshold, operands.size() + 1);
    }

    private void compileCounter(Counter counter, List<Expression> operands, int register) {
        int freeRegister = register + counter.getRegisterCount();
        addStep(counter.createResetStep(), freeRegister - 1);
        List<TagKey> tags = new ArrayList<>();
        List<Expression.TagMatcher> matchers = new ArrayList<>();
        for (Expression operand : operands) {
            switch (operand) {
                case Expression.Tag tag -> tags.add(TagKey.of(tag.name()));
                case Expression.TagMatcher matcher -> matchers.add(matcher);
                default -> {
                    compileInto(operand, freeRegister);
                    steps.add(counter.createAdditionStep(
                            addition -> List.of(addition.createStep(Clause.ofRegisters(freeRegister)))));
                }
            }
        }
        steps.add(counter.createAdditionStep(addition -> {
            Function<Clause, Step> tagAdder = addition::createStep;
            List<Step> tagSteps = createGroupSteps(tags, tagAdder);
            matchers.forEach(matcher -> tagSteps.add(new PatternStep(matcher, counter.getThreshold(), tagAdder)));
            return tagSteps;
        }));
    }

    private static List<Step> createGroupSteps(List<TagKey> tags, Function<Clause, Step> stepFactory) {
        List<Step> groupSteps = new ArrayList<>();
        for (int from = 0; from < tags.size(); from += Clause.MAX_TAGS) {
            groupSteps.add(stepFactory.apply(
                    Clause.ofTags(tags.subList(from, Math.min(tags.size(), from + Clause.MAX_TAGS)))));
        }
        return groupSteps;
    }

    private void addStep(Step step, int highestRegister) {
        steps.add(step);
        registerCount = Math.max(registerCount, highestRegister + 1);
    }

    private static Step createUnionStep(Clause clause, int register) {
        return new Intersection(List.of(clause)).createStep(register, false);
    }
}

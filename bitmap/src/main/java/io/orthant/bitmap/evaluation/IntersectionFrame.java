package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.evaluation.IntersectionNode.Factor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the factors of an {@link IntersectionNode}. It opens none after an empty one. */
final class IntersectionFrame extends Binder.Frame {
    private final Term.Intersection intersection;
    private final List<Factor> factors = new ArrayList<>();
    private boolean needsKnownUsers;
    private boolean isEmpty;
    private boolean isChildExcluded;
    private int nextIndex;

    private IntersectionFrame(Pass pass, @Nullable Term sharedTerm, Term.Intersection intersection) {
        super(pass, sharedTerm);
        this.intersection = intersection;
    }

    static IntersectionFrame ofTerm(Pass pass, Term.Intersection intersection) {
        return new IntersectionFrame(pass, intersection, intersection);
    }

    static IntersectionFrame ofRoot(Pass pass, Term.Intersection intersection) {
        IntersectionFrame frame = new IntersectionFrame(pass, null, intersection);
        if (pass.mask != null) {
            frame.factors.add(new Factor(pass.mask, false));
        }
        frame.needsKnownUsers =
                pass.version.hasHiddenRows() && !intersection.included().contains(Term.KNOWN_USERS);
        return frame;
    }

    @Override
    @Nullable
    Term takeChildTerm() {
        if (isEmpty) {
            return null;
        }
        if (nextIndex < intersection.getFactorCount()) {
            isChildExcluded = intersection.isExcluded(nextIndex);
            return intersection.getFactor(nextIndex++);
        }
        Term term = needsKnownUsers ? Term.KNOWN_USERS : null;
        needsKnownUsers = false;
        isChildExcluded = false;
        return term;
    }

    @Override
    void addChild(Node child) {
        if (child.cardinality > 0 || !isChildExcluded) {
            isEmpty = child.cardinality == 0;
            factors.add(new Factor(child, isChildExcluded));
        }
    }

    @Override
    Node buildNode() {
        return new IntersectionNode(pass, factors.toArray(new Factor[0]));
    }

    @Override
    void replaceContent(Operand register) {
        factors.clear();
        factors.add(new Factor(UnionNode.of(pass, register), false));
    }
}

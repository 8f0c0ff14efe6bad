package io.orthant.client;

import io.orthant.client.api.Overflow;
import java.util.List;

/** A write is durable, apart from increments that would have overflowed. Repeating it would apply its other increments twice. */
public final class OverflowException extends ArithmeticException {
    private static final long serialVersionUID = 1;

    private final transient List<Overflow> overflows;

    OverflowException(List<Overflow> overflows) {
        super(overflows.get(0).describe()
                + (overflows.size() > 1 ? ", and neither were " + (overflows.size() - 1) + " more" : "")
                + "; all other updates are applied");
        this.overflows = List.copyOf(overflows);
    }

    public List<Overflow> getOverflows() {
        return overflows;
    }
}

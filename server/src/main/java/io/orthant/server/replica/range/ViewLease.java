package io.orthant.server.replica.range;

/** A view whose data stays readable and unchanged until the one call of {@link #close}. Any thread may use it. */
public final class ViewLease implements AutoCloseable {
    private final ReadView view;
    private final Runnable closeListener;

    /** Takes over a reference to the data of {@code view}. */
    public ViewLease(ReadView view, Runnable closeListener) {
        this.view = view;
        this.closeListener = closeListener;
    }

    /** Takes over a reference to the data of {@code view}. No update waits for such a lease. */
    public static ViewLease of(ReadView view) {
        return new ViewLease(view, () -> {});
    }

    public ReadView getView() {
        return view;
    }

    @Override
    public void close() {
        view.data().release();
        closeListener.run();
    }
}

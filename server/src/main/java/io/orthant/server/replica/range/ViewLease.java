package io.orthant.server.replica.range;

/** A view whose data stays readable and unchanged until the one call of {@link #close}. One thread at a time may use it. */
public final class ViewLease implements AutoCloseable {
    private final ReadView view;
    private Runnable lockRelease;

    /** Takes over a reference to the data of {@code view}. */
    public ViewLease(ReadView view, Runnable lockRelease) {
        this.view = view;
        this.lockRelease = lockRelease;
    }

    /** Takes over a reference to the data of {@code view}. No update waits for such a lease. */
    public static ViewLease of(ReadView view) {
        return new ViewLease(view, () -> {});
    }

    public ReadView getView() {
        return view;
    }

    /** Lets updates stop waiting for this lease, and copy what they edit instead. A long reader should call it. */
    public void releaseLock() {
        Runnable release = lockRelease;
        lockRelease = () -> {};
        release.run();
    }

    @Override
    public void close() {
        view.data().release();
        releaseLock();
    }
}

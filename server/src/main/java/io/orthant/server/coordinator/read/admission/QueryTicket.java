package io.orthant.server.coordinator.read.admission;

import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.trace.Stage;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Takes one query through the {@link ClientQueues}. Only the event loop may call it. */
public final class QueryTicket {
    private final ClientQueues queues;
    private final ReadContext context;
    private boolean isCheap;
    private Runnable endListener = () -> {};

    /** Any thread may call it. The query's timeout starts now. */
    public QueryTicket(
            ClientQueues queues,
            ReadContext.Services services,
            ReadOptions options,
            boolean isCheap,
            BooleanSupplier isAbandoned) {
        this.queues = queues;
        this.isCheap = isCheap;
        long deadlineNanos = services.environment().loop().getNanoTime() + options.getTimeoutNanos();
        context = new ReadContext(services, options, deadlineNanos, isAbandoned, this::moveToClientWindow);
    }

    public ReadContext getContext() {
        return context;
    }

    /** Runs either {@code starter}, after which the caller must call {@link #release}, or {@code refuser}. */
    public void awaitTurn(Runnable starter, Runnable refuser) {
        queues.submitQuery(
                new ClientQueues.Key(
                        context.options().clientId(), isCheap, context.options().interval()),
                new ClientQueues.Query(
                        context.deadlineNanos(),
                        context.isAbandoned(),
                        listener -> {
                            endListener = listener;
                            starter.run();
                        },
                        refuser),
                WindowLimits.ofEntryNode(
                        context.services().view().getNodes().size(),
                        isCheap && context.services().dispatcher().usesRoots()));
    }

    /** Ends the query. It may start others, so it needs a task of its own. */
    public void release() {
        Runnable listener = endListener;
        endListener = () -> {};
        listener.run();
    }

    /** A count that has turned out to be expensive must not keep its position in the window that all clients share. */
    private CompletableFuture<Boolean> moveToClientWindow() {
        if (!isCheap) {
            return CompletableFuture.completedFuture(true);
        }
        isCheap = false;
        context.options().trace().beginWait(Stage.ADMISSION, null);
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        context.services().environment().loop().execute(() -> {
            release();
            awaitTurn(
                    () -> turn.complete(true),
                    () -> turn.completeExceptionally(context.services().createOverloadRefusal()));
        });
        return turn;
    }
}

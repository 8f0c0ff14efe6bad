package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.encoding.ExportEncoder;
import io.orthant.server.coordinator.read.encoding.TextEncoder;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.service.SelectService;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.SlicedThread;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the blocks of a {@link PinnedAudience}, which arrive on the event loop, to an encoder, which runs on workers.
 * It holds the block being encoded and the next one, and does nothing while its reader does not ask.
 */
public final class Export implements ExportStream {
    /** Two blocks, a retained summary, and the pieces on their way to the socket. */
    public static final long MEMORY_BYTES = 3L * SelectService.MAX_BLOCK_BYTES;

    private final ReadContext context;
    private final PinnedAudience audience;
    private final PinnedAudience.Cursor idCursor;
    private final ExportEncoder encoder;
    private final Request.Content summaryContent;
    private final List<String> unverifiedTags;
    private final Runnable closeListener;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private PinnedAudience.Cursor summaryCursor;
    private @Nullable CompletableFuture<Response.@Nullable IdBlock> prefetchedBlock;
    private long encodedBytes;
    private boolean isSingleBlock;
    private boolean isSummaryOpen;

    /** {@code closeListener} runs on the event loop. */
    public Export(
            ReadContext openingContext,
            PinnedAudience audience,
            ExportEncoder encoder,
            List<String> unverifiedTags,
            Runnable closeListener) {
        this.audience = audience;
        this.unverifiedTags = unverifiedTags;
        this.closeListener = closeListener;
        context = new ReadContext(
                openingContext.services(), openingContext.options(), openingContext.deadlineNanos(), isClosed::get);
        this.encoder = encoder;
        summaryContent = encoder instanceof TextEncoder ? Request.Content.TEXT_LENGTH : Request.Content.CHUNKS;
        idCursor = audience.openCursor(Request.Content.IDS);
        summaryCursor = audience.openCursor(summaryContent);
    }

    @Override
    public List<String> getUnverifiedTags() {
        return unverifiedTags;
    }

    @Override
    public @Nullable Long findByteCount() {
        return encoder.findByteCount();
    }

    @Override
    public CompletableFuture<@Nullable ByteBuffer> readBlock() {
        CompletableFuture<@Nullable ByteBuffer> result = new CompletableFuture<>();
        runOnWorker(() -> encodeNext(result));
        return result;
    }

    @Override
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            context.services().environment().loop().execute(() -> {
                audience.close(context);
                closeListener.run();
            });
        }
    }

    private void encodeNext(CompletableFuture<@Nullable ByteBuffer> result) {
        if (isClosed.get()) {
            result.cancel(false);
            return;
        }
        EventLoop loop = context.services().environment().loop();
        switch (checkLength(encoder.encodeNext())) {
            case ExportEncoder.Output output -> {
                SlicedThread.chargeBytes(output.bytes().remaining());
                result.complete(output.bytes());
            }
            case ExportEncoder.Signal.NEEDS_IDS ->
                loop.execute(() -> supplyBlock(
                        readIds(),
                        result,
                        block -> encoder.addIds(block == null ? null : IdSet.fromBytes(block.ids()))));
            case ExportEncoder.Signal.NEEDS_SUMMARY ->
                loop.execute(() -> supplyBlock(
                        readSummary(), result, block -> encoder.addSummary(block == null ? null : getSummary(block))));
            case ExportEncoder.Signal.END -> {
                close();
                result.complete(null);
            }
            case ExportEncoder.Signal.INCONSISTENT ->
                failStream(
                        result,
                        PinnedAudience.createVersionLost(context.options().interval()));
        }
    }

    private ExportEncoder.Step checkLength(ExportEncoder.Step step) {
        Long byteCount = encoder.findByteCount();
        if (byteCount != null && step instanceof ExportEncoder.Output(ByteBuffer bytes)) {
            encodedBytes += bytes.remaining();
            return encodedBytes > byteCount ? ExportEncoder.Signal.INCONSISTENT : step;
        }
        return byteCount != null && step == ExportEncoder.Signal.END && encodedBytes < byteCount
                ? ExportEncoder.Signal.INCONSISTENT
                : step;
    }

    private void supplyBlock(
            CompletableFuture<Response.@Nullable IdBlock> source,
            CompletableFuture<@Nullable ByteBuffer> result,
            Consumer<Response.@Nullable IdBlock> consumer) {
        source.thenAcceptAsync(
                        block -> {
                            consumer.accept(block);
                            encodeNext(result);
                        },
                        this::runOnWorker)
                .exceptionally(failure -> {
                    failStream(result, OrthantException.from(failure));
                    return null;
                });
    }

    private CompletableFuture<Response.@Nullable IdBlock> readIds() {
        CompletableFuture<Response.@Nullable IdBlock> block =
                prefetchedBlock != null ? prefetchedBlock : readFrom(idCursor);
        return block.thenApply(received -> {
            prefetchedBlock = readFrom(idCursor);
            return received;
        });
    }

    /** Most exports cover one range, in one block. Its summary needs no further request and no further evaluation. */
    private CompletableFuture<Response.@Nullable IdBlock> readSummary() {
        if (prefetchedBlock == null) {
            prefetchedBlock = readFrom(idCursor);
            return prefetchedBlock.thenCompose(_ -> {
                isSingleBlock = !idCursor.isAtLaterBlock();
                return readSummary();
            });
        }
        if (isSingleBlock) {
            // The encoder may read the summary twice, and starts both passes before it takes the block.
            isSummaryOpen = !isSummaryOpen;
            return isSummaryOpen ? prefetchedBlock : CompletableFuture.completedFuture(null);
        }
        return readFrom(summaryCursor).thenApply(received -> {
            if (received == null) {
                summaryCursor = audience.openCursor(summaryContent);
            }
            return received;
        });
    }

    private long[] getSummary(Response.IdBlock block) {
        return isSingleBlock
                ? SelectService.summarizeIds(IdSet.fromBytes(block.ids()), summaryContent)
                : block.summary();
    }

    private CompletableFuture<Response.@Nullable IdBlock> readFrom(PinnedAudience.Cursor cursor) {
        return cursor.readBlock(
                Integer.MAX_VALUE, context.withTimeout(context.options().getTimeoutNanos()));
    }

    private void runOnWorker(Runnable step) {
        context.services().getExportAccount(context.options().clientId()).execute(step);
    }

    private void failStream(CompletableFuture<@Nullable ByteBuffer> result, OrthantException failure) {
        close();
        result.completeExceptionally(failure);
    }
}

package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportAdmissionTest {
    private static final byte[] BODY = new byte[3 * BodyFile.BLOCK_BYTES];

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final SimulatedMachine machine = simulation.addMachine("n1");

    @Test
    void importRunsBesideStalledUploads() throws IOException {
        importBesideStalledUploads(512 << 20, 3L << 30, 2);
    }

    @Test
    void importRunsBesideStalledUploadsIfItsBodyFitsNoFile() throws IOException {
        importBesideStalledUploads(512 << 20, 3L << 29, 2);
    }

    @Test
    void importRunsBesideAStalledUploadOnASmallHeap() throws IOException {
        importBesideBlockedReads(192 << 20, 3L << 30, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {128, 256, 384, 512, 4_096})
    void anyNumberOfUploadsThatStallEarlyLeavesAPermitForABodyThatFitsNoFile(int heapMebibytes) throws IOException {
        importBesideBlockedReads((long) heapMebibytes << 20, 3L << 29, 40);
    }

    @Test
    void bodiesThatFitNoFileLeaveAPermitForACompleteBody() throws IOException {
        ImportAdmission admission = createAdmission(512 << 20, 3L << 29);
        for (int uploadId = 0; uploadId < 3; uploadId++) {
            admitBody(admission, uploadId, BODY);
        }

        assertThatThrownBy(() -> admitBody(admission, 3, BODY)).hasMessageContaining("overloaded");
        assertThat(admitBody(admission, 4, new byte[100])).hasBinaryContent(new byte[100]);
        assertThatThrownBy(() -> admitBody(admission, 5, new byte[100])).hasMessageContaining("overloaded");
    }

    @Test
    void importRunsBesideStalledUploadsThatFitNoFile() throws IOException {
        ImportAdmission admission = createAdmission(512 << 20, 3L << 29);
        CompletableFuture<Integer> end = new CompletableFuture<>();
        List<CompletableFuture<byte[]>> bodies = new ArrayList<>();
        for (int uploadId = 0; uploadId < 3; uploadId++) {
            bodies.add(startStalledUpload(admission, uploadId, end));
        }
        assertThatThrownBy(() -> admitBody(admission, 3, BODY)).hasMessageContaining("overloaded");
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(admitBody(admission, 4, BODY)).hasBinaryContent(BODY);

        end.complete(-1);
        assertThat(bodies).allSatisfy(body -> assertThat(body.join()).isEqualTo(BODY));
    }

    @Test
    void importRunsBesideImportsThatWaitForAStalledRange() throws IOException {
        ImportAdmission admission = createAdmission(256 << 20, 3L << 30);
        CompletableFuture<Long> batch = new CompletableFuture<>();
        List<CompletableFuture<Long>> waits =
                List.of(startWaitingImport(admission, 0, batch), startWaitingImport(admission, 1, batch));
        assertThatThrownBy(() -> admitBody(admission, 2, BODY)).hasMessageContaining("overloaded");
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(admitBody(admission, 3, BODY)).hasBinaryContent(BODY);

        batch.complete(7L);
        assertThat(waits).allMatch(wait -> wait.join() == 7);
    }

    @Test
    void anyNumberOfImportsThatWaitForAStalledRangeLeavesAPermitWithinTheHeap() throws IOException {
        ImportAdmission admission = createAdmission(256 << 20, 3L << 30);
        CompletableFuture<Long> batch = new CompletableFuture<>();
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int uploadId = 0; uploadId < 10; uploadId++) {
            waits.add(startWaitingImport(admission, uploadId, batch));
            simulation.runFor(Duration.ofSeconds(10));
        }

        assertThat(admitBody(admission, 10, BODY)).hasBinaryContent(BODY);

        batch.complete(7L);
        assertThat(waits.stream().map(wait -> wait.exceptionally(_ -> 0L).join()))
                .filteredOn(count -> count == 7)
                .hasSize(2);
    }

    @Test
    void failedDeletionOfTheBodyFileDoesNotFailAFinishedImport() throws IOException {
        ImportAdmission admission = createAdmission(192 << 20, 3L << 30);
        try (ImportAdmission.Upload upload = admission.createUpload(0, 1)) {
            assertThat(upload.awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO))
                    .hasBinaryContent(BODY);
            machine.getDisk().failNextDeletion();
        }

        assertThat(machine.getDisk().listFiles()).containsExactly("import-body-0");
        assertThat(admitBody(admission, 1, BODY)).hasBinaryContent(BODY);
    }

    @Test
    @ExpectedToFail(reason = "a stalled upload keeps its heap", message = "overloaded")
    void importRunsBesideManyStalledUploadsThatFitNoFile() throws IOException {
        ImportAdmission admission = createAdmission(512 << 20, 3L << 29);
        CompletableFuture<Integer> end = new CompletableFuture<>();
        try {
            for (int uploadId = 0; uploadId < 10; uploadId++) {
                var _ = startStalledUpload(admission, uploadId, end);
                simulation.runFor(Duration.ofSeconds(3));
            }

            assertThat(admitBody(admission, 10, BODY)).hasBinaryContent(BODY);
        } finally {
            end.complete(-1);
        }
    }

    /** The senders stall after {@code BODY}, while 3 GiB are free. No upload is closed, so each keeps its permits. */
    private void importBesideBlockedReads(long heapBytes, long laterFreeDiskBytes, int stalledCount)
            throws IOException {
        ImportAdmission admission = createAdmission(heapBytes, 3L << 30);
        InputStream stall = new InputStream() {
            @Override
            public int read() throws IOException {
                throw new SocketTimeoutException("the read would block");
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                return read();
            }
        };
        for (int uploadId = 0; uploadId < stalledCount; uploadId++) {
            ImportAdmission.Upload upload = admission.createUpload(uploadId, 0);
            InputStream body = new SequenceInputStream(new ByteArrayInputStream(BODY), stall);
            assertThatThrownBy(() -> upload.awaitAdmission(body, Duration.ZERO).readAllBytes())
                    .isInstanceOf(SocketTimeoutException.class);
        }
        machine.getDisk().setFreeBytes(laterFreeDiskBytes);

        assertThat(admitBody(admission, stalledCount, BODY)).hasBinaryContent(BODY);
    }

    private static CompletableFuture<Long> startWaitingImport(
            ImportAdmission admission, long uploadId, CompletableFuture<Long> batch) throws IOException {
        ImportAdmission.Upload upload = admission.createUpload(uploadId, 1);
        assertThat(upload.awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO))
                .hasBinaryContent(BODY);
        return startBlockedCall(() -> {
            try (upload) {
                return upload.awaitBatch(batch);
            }
        });
    }

    /** The sender stalls after {@link #BODY} until {@code end} completes. */
    private static CompletableFuture<byte[]> startStalledUpload(
            ImportAdmission admission, int uploadId, CompletableFuture<Integer> end) throws IOException {
        InputStream stall = new InputStream() {
            @Override
            public int read() {
                return end.join();
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                return read();
            }
        };
        InputStream body = admission
                .createUpload(uploadId, 0)
                .awaitAdmission(new SequenceInputStream(new ByteArrayInputStream(BODY), stall), Duration.ZERO);
        return startBlockedCall(body::readAllBytes);
    }

    /** Returns once {@code call} blocks on its own thread. */
    private static <T> CompletableFuture<T> startBlockedCall(Callable<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            try {
                result.complete(call.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return result;
    }

    private ImportAdmission createAdmission(long heapBytes, long freeDiskBytes) {
        machine.getDisk().setFreeBytes(freeDiskBytes);
        return new ImportAdmission(
                machine.startProcess(heapBytes, new SimpleMeterRegistry()).getEnvironment());
    }

    private static InputStream admitBody(ImportAdmission admission, long uploadId, byte[] body) throws IOException {
        return admission.createUpload(uploadId, 1).awaitAdmission(new ByteArrayInputStream(body), Duration.ZERO);
    }

    /** An upload that is admitted and never closed holds the same permits as one whose sender has stalled. */
    private void importBesideStalledUploads(long heapBytes, long freeDiskBytes, int stalledCount) throws IOException {
        ImportAdmission admission = createAdmission(heapBytes, freeDiskBytes);
        for (int uploadId = 0; uploadId < stalledCount; uploadId++) {
            admission.createUpload(uploadId, 0).awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO);
        }

        try (ImportAdmission.Upload upload = admission.createUpload(stalledCount, 1)) {
            assertThat(upload.awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO))
                    .hasBinaryContent(BODY);
        }
    }
}

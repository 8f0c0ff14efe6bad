package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportAdmissionTest {
    private static final byte[] BODY = new byte[3 * BodyFile.BLOCK_BYTES];

    private final SimulatedMachine machine = new Simulation(1, new RecordCodec(List.of())).addMachine("n1");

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
    @ExpectedToFail(value = "a running import cannot release its heap", withExceptions = OrthantException.class)
    void importRunsBesideStalledUploadsThatFitNoFile() throws IOException {
        importBesideStalledUploads(512 << 20, 3L << 29, 3);
    }

    /** An import that waits for a stalled range has read its whole body, and its upload is not closed. */
    @Test
    @ExpectedToFail(value = "an import holds its permit until its batches end", withExceptions = OrthantException.class)
    void importRunsBesideImportsThatWaitForAStalledRange() throws IOException {
        ImportAdmission admission = createAdmission(256 << 20, 3L << 30);
        for (int uploadId = 0; uploadId < 2; uploadId++) {
            assertThat(admitBody(admission, uploadId, BODY)).hasBinaryContent(BODY);
        }

        assertThat(admitBody(admission, 2, BODY)).hasBinaryContent(BODY);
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

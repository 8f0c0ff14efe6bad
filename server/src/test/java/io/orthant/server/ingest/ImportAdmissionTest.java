package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportAdmissionTest {
    private static final byte[] BODY = new byte[3 * BodyFile.BLOCK_BYTES];

    @Test
    void importRunsBesideStalledUploads() throws IOException {
        importBesideStalledUploads(512 << 20, 3L << 30, 2);
    }

    @Test
    @ExpectedToFail(withExceptions = OrthantException.class)
    void importRunsBesideStalledUploadsIfItsBodyFitsNoFile() throws IOException {
        importBesideStalledUploads(512 << 20, 3L << 29, 2);
    }

    @Test
    @ExpectedToFail(withExceptions = OrthantException.class)
    void importRunsBesideAStalledUploadOnASmallHeap() throws IOException {
        importBesideStalledUploads(192 << 20, 3L << 30, 1);
    }

    /** An upload that is admitted and never closed holds the same permits as one whose sender has stalled. */
    private static void importBesideStalledUploads(long heapBytes, long freeDiskBytes, int stalledCount)
            throws IOException {
        SimulatedMachine machine = new Simulation(1, new RecordCodec(List.of())).addMachine("n1");
        machine.getDisk().setFreeBytes(freeDiskBytes);
        ImportAdmission admission = new ImportAdmission(
                machine.startProcess(heapBytes, new SimpleMeterRegistry()).getEnvironment());
        for (int uploadId = 0; uploadId < stalledCount; uploadId++) {
            admission.createUpload(uploadId, 0).awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO);
        }

        try (ImportAdmission.Upload upload = admission.createUpload(stalledCount, 1)) {
            assertThat(upload.awaitAdmission(new ByteArrayInputStream(BODY), Duration.ZERO))
                    .hasBinaryContent(BODY);
        }
    }
}

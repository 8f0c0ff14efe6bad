package io.orthant.cli.importing.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GeneratedInputStreamTest {
    @Test
    void failureFollowsTheEarlierBytesAndNeverBecomesTheEnd() throws IOException {
        try (FailingStream stream = new FailingStream(5000)) {
            assertThat(stream.readNBytes(5000)).hasSize(5000).startsWith(0, 1, 2);
            assertThatThrownBy(stream::read).hasMessage("damaged");
            assertThatThrownBy(stream::read).hasMessage("damaged");
        }
    }

    @Test
    void closingStopsTheWriterAndClosesItsInput() throws Exception {
        FailingStream stream = new FailingStream(Integer.MAX_VALUE);
        assertThat(stream.read()).isZero();
        stream.close();
        assertThat(stream.closedInput.await(1, TimeUnit.MINUTES)).isTrue();
    }

    private static final class FailingStream extends GeneratedInputStream {
        final CountDownLatch closedInput = new CountDownLatch(1);
        private final int byteCount;
        private int position;

        FailingStream(int byteCount) {
            this.byteCount = byteCount;
        }

        @Override
        protected boolean writeNext() throws IOException {
            if (position == byteCount) {
                throw new IOException("damaged");
            }
            output.write(position++);
            return true;
        }

        @Override
        protected void closeInput() {
            closedInput.countDown();
        }
    }
}

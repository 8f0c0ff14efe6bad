package io.orthant.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void blocksThatAreNotBoundYetDoNotOverlap() {
        assertThat(IntStream.range(0, 100)
                        .parallel()
                        .map(_ -> Ports.findFreeBlock(30))
                        .flatMap(firstPort -> IntStream.range(firstPort, firstPort + 30)))
                .doesNotHaveDuplicates();
    }
}

package io.orthant.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class MutedThreadsTest {
    @Test
    void mutesOnlyTheTaskAndItsDescendants() throws Exception {
        PrintStream original = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setErr(new PrintStream(output, true, UTF_8));
        try {
            Thread unrelated = new Thread(() -> System.err.print("<unrelated>"));
            MutedThreads.callMuted("muted", () -> {
                System.err.print("<task>");
                Thread.ofPlatform().start(() -> System.err.print("<child>")).join();
                unrelated.start();
                unrelated.join();
                return true;
            });
        } finally {
            System.setErr(original);
        }

        assertThat(output.toString(UTF_8)).contains("<unrelated>").doesNotContain("<task>", "<child>");
    }
}

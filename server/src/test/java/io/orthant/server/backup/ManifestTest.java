package io.orthant.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orthant.client.api.IdType;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.security.GroupNamespaces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManifestTest {
    private static final Manifest MANIFEST = new Manifest(
            Manifest.FORMAT_VERSION,
            "id",
            "2027-01-01T00:00:00Z",
            new Manifest.Origin(-1, 2, 3),
            IdType.INTEGER,
            List.of(new Manifest.FileEntry("a", 0, null, 5, "ab", new ContentCounts(1, 2, Long.MIN_VALUE), 4)),
            null,
            List.of(new RetentionRule("größe😀:", 86_400L)),
            new GroupNamespaces(List.of("0a"), List.of("1b"), null));

    @Test
    void noFlippedBitChangesTheContentUnnoticed() throws IOException {
        byte[] original = MANIFEST.toJson();
        List<Manifest> accepted = new ArrayList<>();

        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] flipped = original.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Throwable failure = catchThrowable(() -> accepted.add(Manifest.parse(flipped)));
            if (failure != null) {
                assertThat(failure).as("bit %d", bit).isInstanceOf(IOException.class);
            }
        }

        assertThat(accepted).allMatch(MANIFEST::equals);
    }

    @Test
    void checksumIgnoresWhiteSpace() throws IOException {
        String text = "\uFEFF" + new String(MANIFEST.toJson(), UTF_8).replace("\n", "\r\n\t");

        assertThat(Manifest.parse(text.getBytes(UTF_8))).isEqualTo(MANIFEST);
    }
}

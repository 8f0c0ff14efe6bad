package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormBodyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '>', textBlock = """
            ann/bob > Multipart/Form-Data; boundary=x > curl/8 > multipart
            112233 > application/x-www-form-urlencoded > curl/8 > curl -d
            user_id,age1,252,31 > application/x-www-form-urlencoded > curl/8 > curl -d
            ids=ann%0Abob > application/x-www-form-urlencoded; charset=UTF-8 > Mozilla/5.0 > no line break
            """)
    void refusesAForm(String body, String contentType, String userAgent, String cause) {
        assertThatThrownBy(() -> readBody(body, contentType, userAgent)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', textBlock = """
            11/22 > application/x-www-form-urlencoded > curl/8
            11,22,33 > application/x-www-form-urlencoded > curl/8
            '' > application/x-www-form-urlencoded > curl/8
            17 > application/x-www-form-urlencoded > Python-urllib/3.12
            17 > text/csv > curl/8
            17 > >
            """)
    void readsAFileWithAnyOtherLabel(String body, String contentType, String userAgent) throws IOException {
        assertThat(readBody(body, contentType, userAgent)).isEqualTo(body);
    }

    /** A slash in {@code body} stands for a line break. */
    private static String readBody(String body, String contentType, String userAgent) throws IOException {
        byte[] bytes = body.replace('/', '\n').getBytes(UTF_8);
        return new String(
                        FormBody.checkBody(new ByteArrayInputStream(bytes), contentType, userAgent)
                                .readAllBytes(),
                        UTF_8)
                .replace('\n', '/');
    }
}

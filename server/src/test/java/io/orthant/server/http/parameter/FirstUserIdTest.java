package io.orthant.server.http.parameter;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orthant.server.ingest.batch.IdScheme;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FirstUserIdTest {
    @Test
    void findsTheFirstIdOfALongBody() {
        assertThat(findPosition("{'updates':[{'tag':'user_ids','user_ids':[]},{'values':[3],'user_ids':[70"
                        + ",1".repeat(5000) + "]}]}"))
                .hasValue(70);
        assertThat(findPosition("{'updates':[{'user_ids':['71']}]}")).hasValue(71);
    }

    @Test
    void findsNoneInAMalformedBody() {
        assertThat(findPosition("")).isEmpty();
        assertThat(findPosition("{'updates':[{'user_ids':[")).isEmpty();
        assertThat(findPosition("{'updates':[{'user_ids':[-1]}]}")).isEmpty();
        assertThat(findPosition("{'updates':[{'user_ids':[{}]}]}")).isEmpty();
    }

    private static OptionalLong findPosition(String body) {
        return FirstUserId.findPosition(
                Unpooled.wrappedBuffer(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8)), IdScheme.INTEGER);
    }
}

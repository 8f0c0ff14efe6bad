package io.orthant.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.junit.jupiter.api.Test;

class TopicBindingTest {
    @Test
    void refusesBrokersWithoutTopicIds() {
        TopicDescription withoutId = new TopicDescription("updates", false, List.of());
        DescribeTopicsResult result =
                new DescribeTopicsResult(null, Map.of("updates", KafkaFuture.completedFuture(withoutId))) {};
        Admin admin = (Admin)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> result);

        assertThatThrownBy(() -> new TopicBinding(admin, List.of("updates"), true))
                .hasMessageContaining("needs Kafka 2.8");
    }
}

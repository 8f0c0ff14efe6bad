package io.orthant.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FingerprintReaderTest {
    private static final TopicPartition PARTITION = new TopicPartition("updates", 0);
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readFromAnUnresponsiveBrokerEndsWhenItLosesTheLeadership(boolean hasSuccessor) throws Exception {
        TopicBinding topics = createTopicBinding();
        try (ServerSocket leader = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket successor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                FingerprintReader reader = new FingerprintReader(new Properties(), topics)) {
            setLeader(topics, createNode(leader));
            CompletableFuture<Void> read = CompletableFuture.runAsync(
                    () -> reader.readLastFingerprint(PARTITION, 0, 1), Thread::startVirtualThread);
            try (Socket _ = leader.accept()) {
                Thread.sleep(300);
                assertThat(read).isNotDone();

                setLeader(topics, hasSuccessor ? createNode(successor) : Node.noNode());

                assertThat(read)
                        .failsWithin(Duration.ofSeconds(15))
                        .withThrowableThat()
                        .withCauseInstanceOf(RetriableException.class);
            }
        }
    }

    private static Node createNode(ServerSocket socket) {
        return new Node(socket.getLocalPort(), socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }

    private static void setLeader(TopicBinding topics, Node leader) {
        topics.requireSameTopics(CompletableFuture.completedFuture(Map.of(PARTITION.topic(), describeTopic(leader))));
    }

    private static TopicDescription describeTopic(Node leader) {
        TopicPartitionInfo partition = new TopicPartitionInfo(0, leader, List.of(), List.of());
        return new TopicDescription(PARTITION.topic(), false, List.of(partition), Set.of(), TOPIC_ID);
    }

    private static TopicBinding createTopicBinding() throws ReflectiveOperationException {
        DescribeTopicsResult topics = new DescribeTopicsResult(
                null, Map.of(PARTITION.topic(), KafkaFuture.completedFuture(describeTopic(Node.noNode())))) {};
        // The constructor is package-private.
        var constructor = DescribeClusterResult.class.getDeclaredConstructor(
                KafkaFuture.class, KafkaFuture.class, KafkaFuture.class, KafkaFuture.class);
        constructor.setAccessible(true);
        DescribeClusterResult cluster = constructor.newInstance(null, null, KafkaFuture.completedFuture("kafka"), null);
        Admin admin = (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, method, _) -> method.getName().equals("describeCluster") ? cluster : topics);
        return new TopicBinding(admin, List.of(PARTITION.topic()), true);
    }
}

package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Group;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.kafka.GroupSeeker.Target;
import io.orthant.server.backup.BackupSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Consumers whose tokens have limited or changing rights. Each test has its own group and tag prefix. */
class KafkaRightsTest extends KafkaTestBase {
    @AutoClose
    private static LocalCluster securedCluster;

    @AutoClose
    private static OrthantClient admin;

    @BeforeAll
    static void startSecuredCluster(@TempDir Path directory) throws IOException {
        securedCluster = startCluster(directory, LocalClusterOptions::withSecurity);
        admin = securedCluster.createClientBuilder().build();
        admin.getAdmin().split(SPLIT_ID);
    }

    @Test
    void runningConsumerFollowsTheRightToAddUsers(@TempDir Path directory) throws Exception {
        String topic = "changed_rights";
        Path deadLetters = directory.resolve("dead-letters.jsonl");
        broker.createTopic(topic, 1);
        setGroup(topic, List.of(topic), true);
        try (OrthantClient member = createMember(topic);
                RunningIngest _ = new Ingest(topic)
                        .withClient(member)
                        .withDeadLetters(deadLetters)
                        .startThread(false)) {
            broker.produceAdds(topic, 100, 101);
            broker.awaitCommittedOffsets(topic, 1);

            setGroup(topic, List.of(topic), false);
            admin.update(List.of(Update.add("registered", 102, SPLIT_ID)));
            broker.produceAdds(topic, 101, 103);
            broker.produceAdds(topic, SPLIT_ID, SPLIT_ID + 1);
            broker.awaitCommittedOffsets(topic, 4);

            setGroup(topic, List.of(topic), true);
            broker.produceAdds(topic, 103, 104);
            broker.awaitCommittedOffsets(topic, 5);
        }

        assertThat(admin.listUsers(topic, 10, QueryOptions.DEFAULT).userIds()).containsExactly(100, 102, 103, SPLIT_ID);
        assertThat(Files.readAllLines(deadLetters)).singleElement().asString().contains("\"offset\":1", "is unknown");
    }

    @Test
    void recordSkipsASuppressedUserWithoutAnError() throws Exception {
        String topic = "suppressed_member";
        broker.createTopic(topic, 1);
        broker.produceValue(topic, 0, "{\"op\":\"add\",\"tag\":\"suppressed_member\",\"user_ids\":[1,2,3]}");
        broker.flushRecords();
        admin.update(List.of(Update.add("registered", 1, 2, 3)));
        admin.suppressUsers(2);
        setGroup(topic, List.of(topic), false);

        try (OrthantClient member = createMember(topic)) {
            new Ingest(topic).withClient(member).runToEnd();
        }

        assertThat(admin.listUsers(topic, 10, QueryOptions.DEFAULT).userIds()).containsExactly(1, 3);
    }

    @Test
    void positionSurvivesTheFirstAndTheLastWritePrefix() throws Exception {
        String topic = "first_prefix";
        broker.createTopic(topic, 1);
        setGroup(topic, List.of(), false);
        try (OrthantClient member = createMember(topic)) {
            for (List<String> prefixes : List.of(List.<String>of(), List.of(topic), List.<String>of())) {
                setGroup(topic, prefixes, false);
                broker.produceValue(
                        topic, 0, "{\"op\":\"increment\",\"tag\":\"first_prefix\",\"user_id\":7,\"value\":1}");
                broker.flushRecords();
                new Ingest(topic).withClient(member).runToEnd();
            }
        }

        assertThat(admin.count("first_prefix == 3")).isOne();
    }

    /** The new cluster gets only the last rights of each group, before or after the restore. */
    @Test
    void positionSurvivesARestoreAfterTheFirstAndTheLastWritePrefix(@TempDir Path directory) throws Exception {
        UnaryOperator<LocalClusterOptions> options = defaults -> defaults.withSecurity()
                .withServerArguments(_ ->
                        List.of("--backup-dir", directory.resolve("backups").toString()));
        Map<String, List<String>> lastPrefixes = Map.of("limited", List.of("limited"), "unlimited", List.of());
        try (LocalCluster source = startCluster(directory.resolve("source"), options);
                OrthantClient sourceAdmin = source.createClientBuilder().build()) {
            for (String topic : lastPrefixes.keySet()) {
                setGroup(sourceAdmin, topic, lastPrefixes.get(topic).isEmpty() ? List.of(topic) : List.of(), false);
                setGroup(sourceAdmin, topic, lastPrefixes.get(topic), false);
                sourceAdmin.update(List.of(Update.add("registered", 9)));
                produceRecords(topic, formatIncrement(topic));
                try (OrthantClient member = createMember(source, sourceAdmin, topic)) {
                    new Ingest(topic).withClient(member).runToEnd();
                }
            }
            sourceAdmin.post("/v1/admin/backup", Map.of("name", "first"), BackupSummary.class);
        }

        try (LocalCluster target = startCluster(directory.resolve("target"), options);
                OrthantClient targetAdmin = target.createClientBuilder().build()) {
            setGroup(targetAdmin, "limited", lastPrefixes.get("limited"), false);
            targetAdmin.post("/v1/admin/restore", Map.of("name", "first"), BackupSummary.class);
            setGroup(targetAdmin, "unlimited", lastPrefixes.get("unlimited"), false);
            for (String topic : lastPrefixes.keySet()) {
                appendRecords(topic, formatIncrement(topic));
                try (OrthantClient member = createMember(target, targetAdmin, topic)) {
                    new Ingest(topic).withClient(member).runToEnd();
                }
                assertThat(targetAdmin.count(topic + " == 2")).isOne();
            }
        }
    }

    private static String formatIncrement(String tag) {
        return "{'op':'increment','tag':'" + tag + "','user_id':9,'value':1}";
    }

    @Test
    void earlierTokenDoesNotRepeatWhatALaterOneHasApplied() throws Exception {
        String topic = "earlier_token";
        String increment = "{'op':'increment','tag':'earlier_token','user_id':8,'value':1}";
        produceRecords(topic, increment);
        setGroup(topic, List.of(topic), true);
        Ingest earlier = new Ingest(topic).withClient(admin);
        earlier.runToEnd();
        try (OrthantClient member = createMember(topic)) {
            Ingest later = new Ingest(topic).withClient(member);
            later.createSeeker().seekGroup(List.of(), new Target.GroupOffset(), false);
            appendRecords(topic, increment);
            later.runToEnd();
        }
        appendRecords(topic, increment);

        assertThatThrownBy(earlier::runToEnd)
                .hasMessageContainingAll("a token that has other streams", "--to-group-offsets");

        earlier.createSeeker().seekGroup(List.of(), new Target.GroupOffset(), false);
        earlier.runToEnd();
        assertThat(admin.count("earlier_token == 3")).isOne();
    }

    private static void setGroup(String name, List<String> writePrefixes, boolean allowsNewUsers) {
        setGroup(admin, name, writePrefixes, allowsNewUsers);
    }

    private static void setGroup(
            OrthantClient adminClient, String name, List<String> writePrefixes, boolean allowsNewUsers) {
        adminClient
                .getAdmin()
                .putGroup(new Group(
                        name, List.of("write"), List.of(), writePrefixes, allowsNewUsers, null, null, List.of()));
    }

    private static OrthantClient createMember(String group) throws IOException {
        return createMember(securedCluster, admin, group);
    }

    private static OrthantClient createMember(LocalCluster target, OrthantClient adminClient, String group)
            throws IOException {
        return target.createClientBuilder()
                .token(adminClient.getAdmin().createToken(group, List.of(), List.of(group), null, true, null))
                .build();
    }
}

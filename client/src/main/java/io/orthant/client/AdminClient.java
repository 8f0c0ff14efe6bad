package io.orthant.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.CreatedToken;
import io.orthant.client.api.Group;
import io.orthant.client.api.GroupsResponse;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Json;
import io.orthant.client.api.PreparedCommand;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.RecoveryResponse;
import io.orthant.client.api.RetentionResponse;
import io.orthant.client.api.RetentionRule;
import io.orthant.client.api.RevocationResponse;
import io.orthant.client.api.SignOnResponse;
import io.orthant.client.api.SignOnSettings;
import io.orthant.client.api.StopSafety;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The cluster's layout and the operations that change it. Each operation returns once it is done. */
public final class AdminClient {
    /** A move copies a range at a throttled rate. A drain of a large node needs {@link #withTimeout}. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RECOVERY_POLL_PERIOD = Duration.ofMillis(250);

    private final OrthantClient client;
    private final Duration timeout;

    AdminClient(OrthantClient client) {
        this(client, DEFAULT_TIMEOUT);
    }

    private AdminClient(OrthantClient client, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
    }

    public AdminClient withTimeout(Duration newTimeout) {
        return new AdminClient(client, newTimeout);
    }

    /** Founds a cluster of {@code nodeCount} nodes. Send it to one node, once. */
    public void initialize(int nodeCount, IdType idType) {
        run("init", json -> {
            json.writeNumberField("node_count", nodeCount);
            json.writeStringField("id_type", idType.getWireName());
        });
    }

    /** Founds a cluster of integer IDs. */
    public void initialize(int nodeCount) {
        initialize(nodeCount, IdType.INTEGER);
    }

    /** Makes {@code atId}, a multiple of 65,536, a range boundary. */
    public void split(long atId) {
        run("split", json -> json.writeNumberField("at_id", atId));
    }

    public void move(String rangeId, String fromNodeId, String toNodeId) {
        runFenced("move", json -> {
            json.writeStringField("range_id", rangeId);
            json.writeStringField("from_node", fromNodeId);
            json.writeStringField("to_node", toNodeId);
        });
    }

    /** Moves all replicas off a node. */
    public void drain(String nodeId) {
        runFenced("drain", json -> json.writeStringField("node_id", nodeId));
    }

    /** Lets a drained node hold replicas again. */
    public void resume(String nodeId) {
        runFenced("resume", json -> json.writeStringField("node_id", nodeId));
    }

    /** Removes a node from the cluster permanently. */
    public void remove(String nodeId) {
        runFenced("remove", json -> json.writeStringField("node_id", nodeId));
    }

    /**
     * Plans a recovery from the loss of a majority, and commits it if {@code isConfirmed}. Send it to a node that takes part. Repeating it
     * after a failure is safe.
     *
     * @param emptyRangeIds the ranges that may start empty, because no remaining node has them
     */
    public RecoveryResponse recover(List<String> excludedNodeIds, List<String> emptyRangeIds, boolean isConfirmed) {
        byte[] body = run("recover", json -> {
            Bodies.writeStrings(json, "exclude", excludedNodeIds);
            Bodies.writeStrings(json, "allow_empty_ranges", emptyRangeIds);
            json.writeBooleanField("confirm", isConfirmed);
        });
        return Bodies.parse(body, RecoveryResponse.class);
    }

    /** Returns once the nodes have restarted with the {@code clusterId} of a committed recovery, and all replicas are in sync. */
    public void awaitRecovery(String clusterId) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (String defect = findRecoveryDefect(clusterId); defect != null; defect = findRecoveryDefect(clusterId)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new OrthantException(
                        ErrorCode.TIMEOUT,
                        "the recovery is committed and goes on, but after " + timeout.toMillis() + " ms, " + defect
                                + ". If a node that takes part has failed, start it, or run another recovery that excludes it");
            }
            LockSupport.parkNanos(RECOVERY_POLL_PERIOD.toNanos());
        }
    }

    private @Nullable String findRecoveryDefect(String clusterId) {
        try {
            if (!client.get("/v1/cluster", ClusterResponse.class).clusterId().equals(clusterId)) {
                return "the node does not have the new cluster ID";
            }
            List<String> rangeIds = client.getRanges().stream()
                    .filter(range ->
                            range.leader() == null || !range.inSyncReplicas().containsAll(range.replicas()))
                    .map(RangeInfo::rangeId)
                    .toList();
            return rangeIds.isEmpty() ? null : "ranges " + rangeIds + " are not in sync";
        } catch (OrthantException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            return "the node fails with " + e.getMessage();
        }
    }

    /** Asks whether every range keeps a majority without the node. */
    public StopSafety checkSafeToStop(String nodeId) {
        return client.get(Bodies.encodeTarget("/v1/admin/safe-to-stop", "node_id", nodeId), StopSafety.class);
    }

    /** Makes the cluster drop each tag of {@code prefix} that has had no add, save, replace or restore for {@code maxIdle}. */
    public void setRetention(String prefix, Duration maxIdle) {
        runFenced("retention", json -> {
            json.writeStringField("prefix", prefix);
            // Rounded up, so that no tag is dropped early.
            json.writeNumberField("max_idle_seconds", maxIdle.toSeconds() + Integer.signum(maxIdle.toNanosPart()));
        });
    }

    /** Deletes the rule of exactly this prefix, if there is one. */
    public void deleteRetention(String prefix) {
        runFenced("retention", json -> json.writeStringField("prefix", prefix));
    }

    public List<RetentionRule> listRetentionRules() {
        return client.get("/v1/admin/retention", RetentionResponse.class).rules();
    }

    /** Returns a new token, which cannot be shown again. The roles are count, export, write and admin. */
    public String createToken(String name, String... roles) {
        return createToken(name, List.of(roles), null);
    }

    /** Unless {@code tagPrefix} is null, the token changes only tags of that prefix, deletes no user, and adds only known users. */
    public String createToken(String name, List<String> roles, @Nullable String tagPrefix) {
        return createToken(name, roles, tagPrefix, false);
    }

    /** With {@code allowNewUsers}, a token for a {@code tagPrefix} also adds unknown users, which changes {@code ALL}. */
    public String createToken(String name, List<String> roles, @Nullable String tagPrefix, boolean allowNewUsers) {
        return createToken(name, roles, List.of(), tagPrefix, allowNewUsers, null);
    }

    /**
     * Revokes a token, and returns the IDs of the nodes that have not stored the revocation yet, and may accept the token
     * while they are cut off. Repeat the call until the list is empty.
     */
    public List<String> revokeToken(String name) {
        return changeAccess("tokens/revoke", Map.of("name", name));
    }

    /**
     * Returns a new token with the rights of {@code groups}, or else with {@code roles}.
     *
     * @param tagPrefix as in the other overloads; only with {@code roles}
     * @param lifetime unless null, the token expires after it
     */
    public String createToken(
            String name,
            List<String> roles,
            List<String> groups,
            @Nullable String tagPrefix,
            boolean allowNewUsers,
            @Nullable Duration lifetime) {
        byte[] body = runFenced("tokens", json -> {
            json.writeStringField("name", name);
            Bodies.writeStrings(json, "roles", roles);
            if (!groups.isEmpty()) {
                Bodies.writeStrings(json, "groups", groups);
            }
            if (tagPrefix != null) {
                json.writeStringField("tag_prefix", tagPrefix);
                json.writeBooleanField("allow_new_users", allowNewUsers);
            }
            if (lifetime != null) {
                json.writeNumberField("expires_in_seconds", lifetime.toSeconds());
            }
        });
        return Bodies.parse(body, CreatedToken.class).token();
    }

    public List<Group> listGroups() {
        return client.get("/v1/admin/groups", GroupsResponse.class).groups();
    }

    /** Creates or replaces a group. This and the next methods return the pending nodes, as {@link #revokeToken} does. */
    public List<String> putGroup(Group group) {
        return changeAccess("groups", group);
    }

    public List<String> deleteGroup(String name) {
        return changeAccess("groups/delete", Map.of("name", name));
    }

    public List<String> setSignOn(SignOnSettings settings) {
        return changeAccess("sign-on", settings);
    }

    public List<String> deleteSignOn() {
        return changeAccess("sign-on/delete", Map.of());
    }

    /** Returns null if the cluster has no identity provider. */
    public @Nullable SignOnSettings findSignOn() {
        return client.get("/v1/admin/sign-on", SignOnResponse.class).provider();
    }

    private List<String> changeAccess(String operation, Object fields) {
        byte[] body = runFenced(operation, json -> {
            for (Map.Entry<String, JsonNode> field :
                    Json.MAPPER.valueToTree(fields).properties()) {
                json.writeFieldName(field.getKey());
                Json.MAPPER.writeTree(json, field.getValue());
            }
        });
        return Bodies.parse(body, RevocationResponse.class).pendingNodeIds();
    }

    /** The fencing token is older than that of any later command, so a delayed request cannot undo one. */
    private byte[] runFenced(String operation, Bodies.FieldWriter fields) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            byte[] prepared = limitTimeout(deadlineNanos).run(operation, json -> {
                fields.writeFields(json);
                json.writeBooleanField("prepare", true);
            });
            String fencingToken = Bodies.parse(prepared, PreparedCommand.class).fencingToken();
            try {
                return limitTimeout(deadlineNanos).run(operation, json -> {
                    fields.writeFields(json);
                    json.writeStringField("fencing_token", fencingToken);
                });
            } catch (OrthantException e) {
                if (e.getCode() != ErrorCode.STALE_FENCING_TOKEN) {
                    throw e;
                }
            }
        }
    }

    private AdminClient limitTimeout(long deadlineNanos) {
        Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
        if (remaining.toMillis() < 1) {
            throw new OrthantException(
                    ErrorCode.TIMEOUT,
                    "the operation did not finish within " + timeout.toMillis() + " ms; repeating it is safe");
        }
        return withTimeout(remaining);
    }

    private byte[] run(String operation, Bodies.FieldWriter fields) {
        byte[] body = Dispatcher.await(
                client.sendCommand("/v1/admin/" + operation, Bodies.encodeObject(timeout, fields), timeout));
        Bodies.parse(body, ObjectNode.class);
        return body;
    }
}

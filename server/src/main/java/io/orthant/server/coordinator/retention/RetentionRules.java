package io.orthant.server.coordinator.retention;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.RetentionRule;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.CommandOptions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The retention rules, which are entries of the cluster's metadata. Any thread may call it. */
public final class RetentionRules {
    /** With the tokens, this stays below the limit of 2,048 metadata entries. */
    private static final int MAX_RULE_COUNT = 256;

    /** A stored format: the rule's prefix follows, and the value is its seconds in decimal. */
    private static final String KEY_PREFIX = "retention/";

    private final ClusterView view;
    private final ClusterAdmin admin;

    public RetentionRules(ClusterView view, ClusterAdmin admin) {
        this.view = view;
        this.admin = admin;
    }

    /** Creates or replaces the rule of {@code prefix}, or deletes it if {@code maxIdleSeconds} is null. */
    public CompletableFuture<Void> setRule(String prefix, @Nullable Long maxIdleSeconds, CommandOptions options) {
        if (prefix.isEmpty()) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "prefix: an empty prefix would expire every tag");
        }
        return admin.updateMetadata(KEY_PREFIX + prefix, () -> encodeRule(prefix, maxIdleSeconds), options);
    }

    /** Returns the rules with every change that was acknowledged before this call. It needs the controller. */
    public CompletableFuture<List<RetentionRule>> fetchRules(Duration timeout) {
        // The token is not needed, but its issue brings the metadata up to date.
        return admin.issueFencingToken(timeout).thenApply(_ -> listKnownRules());
    }

    /** Returns the rules as this node last heard of them, sorted by prefix. */
    public List<RetentionRule> listKnownRules() {
        return view.getMetadata().entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(KEY_PREFIX))
                .map(entry -> new RetentionRule(
                        entry.getKey().substring(KEY_PREFIX.length()), Long.parseLong(entry.getValue())))
                .sorted(Comparator.comparing(RetentionRule::prefix, TagNames.ORDER))
                .toList();
    }

    /** Deleting an absent rule succeeds, so that it can be repeated. After a mistyped prefix, the rule would go on dropping tags. */
    private void refuseMistypedDeletion(String prefix) {
        if (view.getMetadata().containsKey(KEY_PREFIX + prefix)) {
            return;
        }
        for (RetentionRule rule : listKnownRules()) {
            if (removePunctuation(rule.prefix()).equalsIgnoreCase(removePunctuation(prefix))) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST,
                        "no retention rule has the prefix " + TagNames.describe(prefix) + "; the rule of "
                                + TagNames.describe(rule.prefix()) + " still applies");
            }
        }
    }

    private static String removePunctuation(String prefix) {
        return prefix.replaceAll("[\\p{Punct}\\s]", "");
    }

    private @Nullable String encodeRule(String prefix, @Nullable Long maxIdleSeconds) {
        if (maxIdleSeconds == null) {
            refuseMistypedDeletion(prefix);
            return null;
        }
        if (!view.getMetadata().containsKey(KEY_PREFIX + prefix)
                && listKnownRules().size() >= MAX_RULE_COUNT) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, "the limit is " + MAX_RULE_COUNT + " retention rules");
        }
        return maxIdleSeconds.toString();
    }
}

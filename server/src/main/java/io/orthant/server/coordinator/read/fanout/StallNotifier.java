package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells a delegate's callers that it cannot reach the nodes that a scope needs. Their probes cannot show that, and a timeout
 * would also expire in an overload. See journal/zone-loss.md.
 */
final class StallNotifier {
    private final Map<Scope, Set<RpcServer.ActiveCall>> unnotifiedCallsByScope = new HashMap<>();

    void addCall(Scope scope, RpcServer.ActiveCall call) {
        unnotifiedCallsByScope
                .computeIfAbsent(scope, _ -> new LinkedHashSet<>())
                .add(call);
    }

    void removeCall(Scope scope, RpcServer.ActiveCall call) {
        unnotifiedCallsByScope.computeIfPresent(scope, (_, calls) -> {
            calls.remove(call);
            return calls.isEmpty() ? null : calls;
        });
    }

    /** Notifies each open call for {@code scope} once, also those that still wait for a batch. */
    void notifyCallers(Scope scope) {
        Set<RpcServer.ActiveCall> calls = unnotifiedCallsByScope.remove(scope);
        if (calls != null) {
            calls.forEach(RpcServer.ActiveCall::sendStallNotice);
        }
    }
}

package io.orthant.cli.cluster;

import io.orthant.client.api.IdType;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How to launch a local cluster. Existing data keeps its own node count, ports, security and server arguments.
 *
 * @param basePort node {@code i}, counted from 0, serves HTTP on {@code basePort + 2i} and other nodes on the next port
 * @param heap the maximum heap of a node, such as {@code 2g}; null keeps the last value or derives one from the memory
 * @param isDetached whether the nodes outlive this process
 * @param serverArguments further arguments of {@code orthant server} by node index; they may include {@code --seeds}
 * @param jvmOptions further options of every node's JVM
 * @param environment further environment variables of every node
 * @param idType null accepts that of an existing cluster, and gives a new one integer IDs
 */
public record LocalClusterOptions(
        int nodeCount,
        int basePort,
        @Nullable String heap,
        boolean isSecure,
        boolean isDetached,
        IntFunction<List<String>> serverArguments,
        List<String> jvmOptions,
        Map<String, String> environment,
        @Nullable IdType idType) {
    public static final int DEFAULT_BASE_PORT = 7700;

    public LocalClusterOptions {
        if (nodeCount < 1) {
            throw new IllegalArgumentException("the node count must be at least 1, but is " + nodeCount);
        }
        if (basePort < 1 || basePort + 2L * nodeCount > 0x10000) {
            throw new IllegalArgumentException(
                    "base port " + basePort + " leaves no room for " + 2L * nodeCount + " ports from 1 to 65535");
        }
        if (heap != null && !heap.matches("[1-9][0-9]*[mMgG]")) {
            throw new IllegalArgumentException("the heap size must be like 512m or 2g, but is '" + heap + "'");
        }
    }

    /** Creates options without further environment variables. */
    public LocalClusterOptions(
            int nodeCount,
            int basePort,
            @Nullable String heap,
            boolean isSecure,
            boolean isDetached,
            IntFunction<List<String>> serverArguments,
            List<String> jvmOptions) {
        this(nodeCount, basePort, heap, isSecure, isDetached, serverArguments, jvmOptions, Map.of(), null);
    }

    /** Returns options for nodes on free ports that end with this process. */
    public static LocalClusterOptions ofFreePorts(int nodeCount) {
        return new LocalClusterOptions(
                nodeCount, Ports.findFreeBlock(2 * nodeCount), null, false, false, index -> List.of(), List.of());
    }

    public LocalClusterOptions withHeap(String newHeap) {
        return new LocalClusterOptions(
                nodeCount, basePort, newHeap, isSecure, isDetached, serverArguments, jvmOptions, environment, idType);
    }

    public LocalClusterOptions withEnvironment(Map<String, String> variables) {
        return new LocalClusterOptions(
                nodeCount, basePort, heap, isSecure, isDetached, serverArguments, jvmOptions, variables, idType);
    }

    public LocalClusterOptions withIdType(@Nullable IdType newIdType) {
        return new LocalClusterOptions(
                nodeCount, basePort, heap, isSecure, isDetached, serverArguments, jvmOptions, environment, newIdType);
    }

    public LocalClusterOptions withSecurity() {
        return new LocalClusterOptions(
                nodeCount, basePort, heap, true, isDetached, serverArguments, jvmOptions, environment, idType);
    }

    public LocalClusterOptions withServerArguments(IntFunction<List<String>> arguments) {
        return new LocalClusterOptions(
                nodeCount, basePort, heap, isSecure, isDetached, arguments, jvmOptions, environment, idType);
    }
}

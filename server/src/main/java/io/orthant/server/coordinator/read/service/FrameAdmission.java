package io.orthant.server.coordinator.read.service;

import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.trace.Stage;

/**
 * Passes a wide or bulk frame to the {@link FrameService} once this node has memory for the values of all its ranges. A lease covers only
 * local work, so nodes do not wait for each other. Only the event loop may call it.
 */
public final class FrameAdmission {
    private final EventLoop loop;
    private final ResultMemory memory;
    private final FrameService frameService;

    public FrameAdmission(Environment environment, FrameService frameService) {
        this.frameService = frameService;
        loop = environment.loop();
        memory = new ResultMemory(environment, MemoryUse.FRAME_RESULTS);
    }

    public void handleFrame(Request.Frame frame, RpcServer.ActiveCall call) {
        if (frame.costClass() == CostClass.NARROW || frame.jobs().isEmpty()) {
            frameService.handleFrame(frame, call);
            return;
        }
        int rangeCount = (int)
                frame.targets().stream().filter(Request.Target::isEvaluator).count();
        ResultMemory.Lease lease = memory.createLease(frame.jobs().getFirst().clientId(), frame.jobs(), rangeCount);
        call.setResponseListener(lease::release);
        if (lease.tryAcquire()) {
            frameService.handleFrame(frame, call);
            return;
        }
        lease.awaitGrant(() -> {
            call.getTrace().endStage(Stage.WORKER_QUEUE, loop.getNanoTime());
            if (call.isAbandoned()) {
                call.respond(new Response.Refusal());
            } else {
                frameService.handleFrame(frame, call);
            }
        });
    }
}

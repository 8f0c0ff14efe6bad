package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.Selection;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.encoding.TextEncoder;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.SlicedThread;
import io.orthant.server.runtime.Workers;
import java.util.stream.LongStream;

/** Serves the IDs of an audience in a pinned version, one bounded block per request. Only the event loop may call it. */
public final class SelectService {
    /** A dense range of 2^20 IDs fits one block, so that a failover seldom meets a range that is half sent. */
    public static final int MAX_BLOCK_BYTES = 136 << 10;

    private final Environment environment;
    private final PinTable pins;
    private final Scheduler scheduler;

    public SelectService(Environment environment, PinTable pins) {
        this.environment = environment;
        this.pins = pins;
        scheduler = environment.workers().getScheduler();
    }

    public void handleRequest(Request.SelectIds request, RpcServer.ActiveCall call) {
        RangeVersion version = pins.findVersion(request.pinId(), request.version());
        if (version == null) {
            call.respond(new Response.Refusal());
            return;
        }
        version.retain();
        Account account = scheduler.createAccount(Workers.Priority.BULK, request.clientId());
        account.submitTask(new EvaluationTask(environment.metrics(), account.createReservation()) {
            private Response response = new Response.Refusal();

            @Override
            void startTask() {
                addCleanup(version::release);
            }

            @Override
            void addFirstSteps() {
                Plan plan = compilePlan(request.expression());
                IdInterval interval = new IdInterval(
                        request.fromId(), request.version().interval().lastId());
                addStep(
                        Evaluator.startSelection(plan, version, interval, request.maxIdCount(), MAX_BLOCK_BYTES),
                        selection -> response = encodeBlock(request, selection));
            }

            @Override
            boolean isAbandoned() {
                return call.isAbandoned();
            }

            @Override
            void finishTask(boolean isComplete) {
                Response result = isComplete ? response : new Response.Refusal(findFailure());
                environment.loop().execute(() -> call.respond(result));
            }
        });
    }

    private static Response encodeBlock(Request.SelectIds request, Selection selection) {
        if (request.content() == Request.Content.IDS) {
            byte[] ids = selection.ids().toBytes();
            SlicedThread.chargeBytes(ids.length);
            return new Response.IdBlock(ids, new long[0], selection.nextId());
        }
        return new Response.IdBlock(new byte[0], summarizeIds(selection.ids(), request.content()), selection.nextId());
    }

    /** {@code content} must be a summary. */
    public static long[] summarizeIds(IdSet ids, Request.Content content) {
        if (content == Request.Content.TEXT_LENGTH) {
            return new long[] {TextEncoder.measureText(ids)};
        }
        LongStream.Builder chunks = LongStream.builder();
        for (IdSet.Cursor cursor = ids.openCursor(); cursor.next(); ) {
            chunks.add(cursor.getBaseId() + (cursor.getCardinality() - 1));
        }
        return chunks.build().toArray();
    }
}

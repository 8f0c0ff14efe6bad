package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.Selection;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.encoding.TextEncoder;
import io.orthant.server.coordinator.read.protocol.PinnedVersion;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.SlicedThread;
import io.orthant.server.runtime.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Serves the IDs of an audience in pinned versions, at most the bytes of one block per request. Only the event loop may call it. */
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
        new SelectTask(request.clientId(), call) {
            @Override
            void addFirstSteps() {
                IdInterval interval = new IdInterval(
                        request.fromId(), request.version().interval().lastId());
                addStep(
                        Evaluator.startSelection(
                                compilePlan(request.expression()),
                                versions.getFirst(),
                                interval,
                                request.maxIdCount(),
                                MAX_BLOCK_BYTES),
                        selection -> response = encodeBlock(request.content(), selection));
            }
        }.submitTask(request.pinId(), List.of(request.version()));
    }

    public void handleRequest(Request.SelectRanges request, RpcServer.ActiveCall call) {
        new SelectTask(request.clientId(), call) {
            @Override
            void addFirstSteps() {
                selectNextRange(compilePlan(request.expression()), new ArrayList<>(), 0);
            }

            private void selectNextRange(Plan plan, List<Response.IdBlock> blocks, int byteCount) {
                response = new Response.IdBlocks(blocks, byteCount);
                int index = blocks.size();
                int remainingBytes = Math.min(request.maxBytes(), MAX_BLOCK_BYTES) - byteCount;
                if (index == versions.size() || remainingBytes <= 0) {
                    return;
                }
                IdInterval interval = request.versions().get(index).interval();
                addStep(
                        Evaluator.startSelection(
                                plan, versions.get(index), interval, Integer.MAX_VALUE, remainingBytes),
                        selection -> {
                            if (selection.nextId() == null) {
                                blocks.add(encodeBlock(request.content(), selection));
                                selectNextRange(
                                        plan,
                                        blocks,
                                        byteCount + selection.ids().getByteCount());
                            }
                        });
            }
        }.submitTask(request.pinId(), request.versions());
    }

    /** Retains the versions of one request until it has responded. */
    private abstract class SelectTask extends EvaluationTask {
        final List<RangeVersion> versions = new ArrayList<>(1);
        Response response = new Response.Refusal();
        private final Account account;
        private final RpcServer.ActiveCall call;

        SelectTask(long clientId, RpcServer.ActiveCall call) {
            this(scheduler.createAccount(Workers.Priority.BULK, clientId), call);
        }

        private SelectTask(Account account, RpcServer.ActiveCall call) {
            super(environment.metrics(), account.createReservation());
            this.account = account;
            this.call = call;
        }

        /** Refuses the request if one of its versions is gone. */
        final void submitTask(long pinId, List<PinnedVersion> keys) {
            for (PinnedVersion key : keys) {
                RangeVersion version = pins.findVersion(pinId, key);
                if (version == null) {
                    call.respond(new Response.Refusal());
                    return;
                }
                versions.add(version);
            }
            versions.forEach(RangeVersion::retain);
            account.submitTask(this);
        }

        @Override
        final void startTask() {
            addCleanup(() -> versions.forEach(RangeVersion::release));
        }

        @Override
        final boolean isAbandoned() {
            return call.isAbandoned();
        }

        @Override
        final void finishTask(boolean isComplete) {
            Response result = isComplete ? response : new Response.Refusal(findFailure());
            environment.loop().execute(() -> call.respond(result));
        }
    }

    private static Response.IdBlock encodeBlock(Request.Content content, Selection selection) {
        if (content == Request.Content.IDS) {
            byte[] ids = selection.ids().toBytes();
            SlicedThread.chargeBytes(ids.length);
            return new Response.IdBlock(ids, new long[0], selection.nextId());
        }
        return new Response.IdBlock(new byte[0], summarizeIds(selection.ids(), content), selection.nextId());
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

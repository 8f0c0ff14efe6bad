package io.orthant.server.coordinator.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.dispatch.PeerMonitor;
import io.orthant.server.coordinator.write.dispatch.Permit;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Completion;
import io.orthant.server.coordinator.write.protocol.WriteMessages.Grant;
import io.orthant.server.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the backlog of updates in this queue, where a request costs nothing and can still be refused as a whole, instead of in
 * the relays, the sockets and the logs. Only the event loop may call it. See journal/update-admission.md.
 *
 * <p>A request <em>waits</em> until the <em>window</em> has room, and then <em>runs</em>. The window limits the cost of the running requests.
 * The <em>queue delay</em> of a request is its latency minus that of the requests that ran nearly alone. The window grows while that is
 * below {@link #TARGET_DELAY_NANOS}, and shrinks while it is above.
 *
 * <p>A request that runs for much longer is <em>late</em>. It leaves the window, and counts only against the ranges that it still
 * waits for. A request for a range with several late ones is <em>blocked</em>, and other requests pass it.
 *
 * <p>A burst or an election ends before a request has waited for {@link #MAX_WAIT_NANOS}. If one does wait that long, the queue is
 * <em>overloaded</em>, and refuses the excess at once until there has been none for {@link #OVERLOAD_NANOS}. The blocked requests have such a state
 * of their own. A steep overload shows sooner, in the {@link QueueTrend}.
 *
 * <p>The request of a <em>stream</em> comes from a consumer that waits for it, and that fills any capacity while it catches up. It waits in a queue of its own,
 * which is never overloaded and gets the room that the others leave, and at least a quarter of the window.
 */
final class AdmissionQueue {
    /** Under half of an election timeout, since heartbeats may wait in the same queues. */
    static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(300);

    /** Longer than an election. */
    static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(2000);

    static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(3000);

    /** A higher latency of few requests comes from the queues that other entry nodes have caused. */
    private static final long MAX_IDLE_LATENCY_NANOS = MILLISECONDS.toNanos(400);

    private static final int LATENCY_SAMPLE_DIVISOR = 4;

    /** An overloaded queue keeps this fraction of the window waiting, so that the window never lacks a request. */
    private static final int OVERLOADED_QUEUE_DIVISOR = 4;

    private static final int STREAM_WINDOW_DIVISOR = 4;

    /** Requests in the order of their arrival, and the sum of their costs. */
    private static final class Tickets {
        final SequencedSet<Ticket> members = new LinkedHashSet<>();
        long cost;

        /** Until then, the excess is refused at once. */
        long overloadEndNanos;
    }

    /** One request, which is in one of the sets until it is refused or released. */
    final class Ticket implements Permit {
        private final Supplier<List<IdInterval>> intervalSupplier;
        private final long cost;
        private final boolean isStream;
        private final long arrivalNanos = readClock();
        private final long timeoutNanos;
        private final Consumer<@Nullable Permit> callback;
        private @Nullable Tickets state;
        private @Nullable List<IdInterval> intervals;
        private List<IdInterval> lateIntervals = List.of();
        private Grant grant = new Grant(0, 0);

        /** The time so far in {@link #waiting} and in {@link #blocked}, up to the last check. */
        private long waitingNanos;

        private long blockedNanos;
        private long checkNanos = arrivalNanos;
        private long startNanos;
        private boolean hasStartedIdle;

        private Ticket(
                Supplier<List<IdInterval>> intervals,
                long cost,
                boolean isStream,
                long timeoutNanos,
                Consumer<@Nullable Permit> callback) {
            intervalSupplier = intervals;
            this.cost = cost;
            this.isStream = isStream;
            this.timeoutNanos = timeoutNanos;
            this.callback = callback;
        }

        @Override
        public Grant getGrant() {
            return grant;
        }

        @Override
        public void reportLateIntervals(List<IdInterval> openIntervals) {
            if (isStarted()) {
                setLateIntervals(openIntervals);
                moveTo(late);
                startWaitingTickets();
            }
        }

        @Override
        public void release(Completion completion) {
            if (isStarted() && completion != Completion.OTHER) {
                adjustWindow(this, completion == Completion.SUCCESS);
            }
            if (!lateIntervals.isEmpty() && completion != Completion.TIMEOUT) {
                // The ranges answer again, so waiting for them is worthwhile.
                blocked.overloadEndNanos = readClock();
            }
            setLateIntervals(List.of());
            moveTo(null);
            startWaitingTickets();
        }

        boolean hasEnded() {
            return state == null;
        }

        private boolean isStarted() {
            return running.equals(state) || bypassing.equals(state) || late.equals(state);
        }

        private Tickets getQueue() {
            return isStream ? waitingStreams : waiting;
        }

        private List<IdInterval> getIntervals() {
            if (intervals == null) {
                intervals = intervalSupplier.get();
            }
            return intervals;
        }

        private void setLateIntervals(List<IdInterval> openIntervals) {
            lateCounts.addIntervals(lateIntervals, -1);
            lateIntervals = openIntervals;
            lateCounts.addIntervals(lateIntervals, 1);
        }

        private void moveTo(@Nullable Tickets nextState) {
            if (state != null) {
                state.members.remove(this);
                state.cost -= cost;
                runningStreamCost -= isStream && state.equals(running) ? cost : 0;
            }
            state = nextState;
            if (state != null) {
                state.members.add(this);
                state.cost += cost;
                runningStreamCost += isStream && state.equals(running) ? cost : 0;
            }
        }
    }

    private final EventLoop loop;
    private final IntSupplier minWindowCount;
    private final LongSupplier maxBlockedCost;
    private final Tickets waiting = new Tickets();
    private final Tickets waitingStreams = new Tickets();
    private final Tickets blocked = new Tickets();
    private final Tickets running = new Tickets();

    /** They run outside a full window, since it holds no request for their ranges. */
    private final Tickets bypassing = new Tickets();

    private final Tickets late = new Tickets();
    private final IntervalCounts lateCounts = new IntervalCounts();
    private final RecentLatency recentLatency = new RecentLatency();
    private final QueueTrend trend;
    private double windowCost;
    private long runningStreamCost;
    private long idleLatencyNanos;

    private boolean isCheckScheduled;
    private boolean isStarting;
    private long lastReadNanos;
    private long pausedNanos;

    /** While the queue is overloaded, the ranges of the running requests at the last check. */
    private volatile List<IdInterval> runningIntervals = List.of();

    private volatile boolean isFull;

    /**
     * @param minWindowCount the number of requests that may always run, and that may be late in a range
     * @param maxBlockedCost keeps the blocked requests from taking all memory from the others
     */
    AdmissionQueue(EventLoop loop, IntSupplier minWindowCount, LongSupplier maxBlockedCost) {
        this.loop = loop;
        this.minWindowCount = minWindowCount;
        this.maxBlockedCost = maxBlockedCost;
        long now = loop.getNanoTime();
        lastReadNanos = now;
        waiting.overloadEndNanos = now;
        blocked.overloadEndNanos = now;
        waitingStreams.overloadEndNanos = now;
        trend = new QueueTrend(now);
    }

    /** Leaves a request that has waited for an election the time to run. */
    static long getMaxWaitNanos(long timeoutNanos) {
        return timeoutNanos - timeoutNanos / 4;
    }

    /** Returns whether a further request would most likely be refused if it affected all ranges. Any thread may call it. */
    boolean isFull() {
        return isFull;
    }

    /** Returns the ascending bounds of the ranges for which a further request would most likely be refused. Any thread may call it. */
    List<IdInterval> getSaturatedIntervals() {
        return isFull ? runningIntervals : List.of();
    }

    /**
     * Calls {@code callback} once, maybe before it returns, with null for a refusal. A ticket that is released earlier gets no call.
     *
     * @param intervals the ascending bounds of the ranges that the request affects; only an overload or a late request needs them
     */
    Ticket submitRequest(
            Supplier<List<IdInterval>> intervals,
            long cost,
            boolean isStream,
            long timeoutNanos,
            Consumer<@Nullable Permit> callback) {
        Ticket ticket = new Ticket(intervals, cost, isStream, timeoutNanos, callback);
        if (isBlocked(ticket)) {
            blockTicket(ticket);
        } else if (waiting.members.isEmpty() && hasRoom()) {
            startTicket(ticket, running);
        } else if (canBypass(ticket)) {
            startTicket(ticket, bypassing);
        } else if (isStream) {
            if (waitingStreams.cost > maxBlockedCost.getAsLong() / 2) {
                refuseTicket(ticket);
            } else {
                ticket.moveTo(waitingStreams);
            }
        } else if (isQueueFull()) {
            refuseExcess(ticket, waiting);
        } else {
            ticket.moveTo(waiting);
        }
        updateFullness();
        scheduleCheck();
        return ticket;
    }

    /** Returns a time that stands still during a pause of this node, which says nothing about the load. */
    private long readClock() {
        long now = loop.getNanoTime();
        if (isCheckScheduled && now - lastReadNanos > TARGET_DELAY_NANOS) {
            pausedNanos += now - lastReadNanos;
        }
        lastReadNanos = now;
        return now - pausedNanos;
    }

    /** In one round trip, the window doubles if there is no queue delay, and shrinks by the factor that would remove an excess. */
    private void adjustWindow(Ticket ticket, boolean hasSucceeded) {
        long latencyNanos = readClock() - ticket.startNanos;
        long sampleNanos = Math.min(latencyNanos, MAX_IDLE_LATENCY_NANOS);
        if (hasSucceeded && (ticket.hasStartedIdle || sampleNanos < idleLatencyNanos)) {
            idleLatencyNanos += (sampleNanos - idleLatencyNanos) / LATENCY_SAMPLE_DIVISOR;
        }
        if (hasSucceeded) {
            recentLatency.recordSuccess(latencyNanos);
            trend.recordSuccess(ticket.cost);
        }
        double excessNanos = (double) (Math.max(0, latencyNanos - idleLatencyNanos) - TARGET_DELAY_NANOS);
        double cost = (double) ticket.cost;
        windowCost = Math.max(windowCost, cost * minWindowCount.getAsInt());
        // One more request per round trip lets the windows of several entry nodes converge to equal shares.
        double change =
                cost / windowCost - excessNanos / (double) (excessNanos > 0 ? latencyNanos : TARGET_DELAY_NANOS);
        // An unused window grows only to the size at which the present throughput would have the target delay.
        double headroom = (double) (idleLatencyNanos + TARGET_DELAY_NANOS) / (double) (1 + recentLatency.getNanos());
        if (change < 0 || (double) running.cost * Math.max(2, headroom) >= windowCost) {
            windowCost += cost * change;
        }
    }

    private boolean hasRoom() {
        // If the latest success was slow too, the late requests suffer from the load, and not from their ranges.
        boolean countsLate = recentLatency.getNanos() >= PeerMonitor.LONG_SILENCE_NANOS;
        return running.members.size() + (countsLate ? late.members.size() : 0) < minWindowCount.getAsInt()
                || running.cost + (countsLate ? late.cost : 0) < windowCost;
    }

    private boolean isOverloaded(Tickets queue) {
        return readClock() - queue.overloadEndNanos < 0;
    }

    private boolean isQueueFull() {
        return isOverloaded(waiting) && waiting.cost > windowCost / OVERLOADED_QUEUE_DIVISOR;
    }

    private void updateFullness() {
        isFull = isQueueFull();
    }

    private boolean isBlocked(Ticket ticket) {
        int limit = minWindowCount.getAsInt();
        return late.members.size() >= limit && lateCounts.reachesCount(ticket.getIntervals(), limit);
    }

    private boolean canBypass(Ticket ticket) {
        return bypassing.members.size() < minWindowCount.getAsInt()
                && running.members.stream().noneMatch(other -> overlap(ticket.getIntervals(), other.getIntervals()));
    }

    private static boolean overlap(List<IdInterval> first, List<IdInterval> second) {
        int secondIndex = 0;
        for (IdInterval interval : first) {
            while (secondIndex < second.size() && second.get(secondIndex).lastId() < interval.firstId()) {
                secondIndex++;
            }
            if (secondIndex < second.size() && second.get(secondIndex).overlaps(interval)) {
                return true;
            }
        }
        return false;
    }

    private void blockTicket(Ticket ticket) {
        if (isOverloaded(blocked) || blocked.cost > maxBlockedCost.getAsLong()) {
            refuseExcess(ticket, blocked);
        } else {
            ticket.moveTo(blocked);
        }
    }

    private void refuseExcess(Ticket ticket, Tickets queue) {
        queue.overloadEndNanos = readClock() + OVERLOAD_NANOS;
        refuseTicket(ticket);
    }

    private static void refuseTicket(Ticket ticket) {
        ticket.moveTo(null);
        ticket.callback.accept(null);
    }

    private void startTicket(Ticket ticket, Tickets state) {
        ticket.startNanos = readClock();
        ticket.hasStartedIdle = running.members.size() + late.members.size() < minWindowCount.getAsInt();
        ticket.grant = new Grant(idleLatencyNanos + 2 * TARGET_DELAY_NANOS, recentLatency.getNanos());
        ticket.moveTo(state);
        ticket.callback.accept(ticket);
    }

    private void startWaitingTickets() {
        // A request can end within its callback.
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (!(waiting.members.isEmpty() && waitingStreams.members.isEmpty()) && hasRoom()) {
            boolean prefersStream = !waitingStreams.members.isEmpty()
                    && (double) runningStreamCost < windowCost / STREAM_WINDOW_DIVISOR;
            Ticket ticket = (prefersStream || waiting.members.isEmpty() ? waitingStreams : waiting).members.getFirst();
            if (isBlocked(ticket)) {
                blockTicket(ticket);
            } else {
                startTicket(ticket, running);
            }
        }
        isStarting = false;
        updateFullness();
    }

    private void scheduleCheck() {
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            loop.schedule(PeerMonitor.CHECK_PERIOD_NANOS, this::checkTickets);
        }
    }

    private void checkTickets() {
        long now = readClock();
        isCheckScheduled = false;
        // While the window still grows, the throughput says nothing about the capacity.
        if (trend.detectOverload(waiting.cost, now)
                && recentLatency.getNanos() >= idleLatencyNanos + TARGET_DELAY_NANOS / 2) {
            waiting.overloadEndNanos = now + OVERLOAD_NANOS;
        }
        boolean hasTickets = false;
        for (Tickets state : List.of(late, running, bypassing, blocked, waiting, waitingStreams)) {
            for (Ticket ticket : List.copyOf(state.members)) {
                hasTickets = true;
                if (state.equals(ticket.state)) {
                    checkTicket(ticket, state, now);
                }
            }
        }
        startWaitingTickets();
        runningIntervals = isOverloaded(waiting)
                ? Permit.joinIntervals(running.members.stream()
                        .flatMap(ticket -> ticket.getIntervals().stream())
                        .toList())
                : List.of();
        if (hasTickets) {
            scheduleCheck();
        }
    }

    private void checkTicket(Ticket ticket, Tickets state, long now) {
        long ageNanos = now - ticket.arrivalNanos;
        ticket.waitingNanos += state.equals(waiting) ? now - ticket.checkNanos : 0;
        ticket.blockedNanos += state.equals(blocked) ? now - ticket.checkNanos : 0;
        ticket.checkNanos = now;
        if (ticket.isStarted()) {
            // The entry node may have failed, or its messages may be lost.
            if (ageNanos > ticket.timeoutNanos) {
                ticket.release(Completion.TIMEOUT);
            } else if (!state.equals(late) && now - ticket.startNanos > ticket.grant.lateNanos() + TARGET_DELAY_NANOS) {
                ticket.moveTo(late);
            }
        } else if ((state.equals(blocked) ? ticket.blockedNanos : ticket.waitingNanos) > MAX_WAIT_NANOS) {
            refuseExcess(ticket, state);
        } else if (ageNanos > getMaxWaitNanos(ticket.timeoutNanos)
                || (isOverloaded(state) && ageNanos > TARGET_DELAY_NANOS)) {
            refuseTicket(ticket);
        } else if (state.equals(blocked) && !isBlocked(ticket)) {
            ticket.moveTo(ticket.getQueue());
        }
    }
}

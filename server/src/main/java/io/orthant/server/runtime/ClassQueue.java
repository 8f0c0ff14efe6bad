package io.orthant.server.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/** The waiting slices of one class of work. Clients take turns, and so do the accounts of a client. The scheduler's lock guards it. */
final class ClassQueue {
    /** A paused task keeps its open tags and scratch memory: several MB for a pattern over 60,000 tags. */
    private static final long HEAP_BYTES_PER_EXTRA_TASK = 32 << 20;

    private static final class Client extends RoundRobin.Member {
        final long clientId;
        final RoundRobin<Account> accounts = new RoundRobin<>();

        /** Waiting or running. */
        int sliceCount;

        Client(long clientId) {
            this.clientId = clientId;
        }
    }

    private final Map<Long, Client> clientsById = new HashMap<>();
    private final RoundRobin<Client> clients = new RoundRobin<>();

    private final FairQuota startedTasks;

    /** From this many started tasks on, only an account that has none may start one. */
    private int softStartedLimit;

    private int idleWorkerCount;
    private int waitingCount;
    private int wakeUpCount;

    ClassQueue(int workerCount, long heapBytes) {
        idleWorkerCount = workerCount;
        softStartedLimit = 2 * workerCount;
        startedTasks = new FairQuota(softStartedLimit + heapBytes / HEAP_BYTES_PER_EXTRA_TASK);
    }

    /** Each started task holds a version of its range, which updates then copy, so a throttled class starts fewer. */
    void setCoreLimit(double coreLimit) {
        softStartedLimit = (int) Math.ceil(2 * coreLimit);
    }

    void addSlice(Slice slice) {
        Account account = slice.account;
        switch (slice.kind) {
            case FIRST, ACTION -> account.firstSlices.add(slice);
            case LATER, WAKE_UP -> account.laterSlices.add(slice);
        }
        Client client = clientsById.computeIfAbsent(account.clientId, Client::new);
        client.sliceCount++;
        client.accounts.addMember(account);
        clients.addMember(client);
        waitingCount++;
        wakeUpCount += slice.kind == Slice.Kind.WAKE_UP ? 1 : 0;
    }

    boolean hasRunnableSlice(LongPredicate isClientEligible) {
        return idleWorkerCount + wakeUpCount > 0 && clients.hasMember(client -> isRunnable(client, isClientEligible));
    }

    /** Requires {@link #hasRunnableSlice}. A whole slice is charged in advance, so that the next core goes to another account. */
    Slice takeSlice(LongPredicate isClientEligible) {
        Client client = Objects.requireNonNull(clients.selectMember(member -> isRunnable(member, isClientEligible)));
        Account account = Objects.requireNonNull(client.accounts.selectMember(this::isRunnable));
        Slice slice = (account.laterSlices.isEmpty() ? account.firstSlices : account.laterSlices).remove();
        if (account.laterSlices.isEmpty() && account.firstSlices.isEmpty()) {
            client.accounts.removeSelected();
            if (client.accounts.isEmpty()) {
                clients.removeSelected();
            }
        }
        waitingCount--;
        if (slice.kind == Slice.Kind.WAKE_UP) {
            wakeUpCount--;
        } else {
            idleWorkerCount--;
        }
        if (slice.kind == Slice.Kind.FIRST) {
            changeStartedCount(account, 1);
        }
        client.creditNanos -= Scheduler.SLICE_NANOS;
        account.creditNanos -= Scheduler.SLICE_NANOS;
        return slice;
    }

    void finishSlice(Slice slice, boolean hasTaskEnded, boolean releasesWorker) {
        Account account = slice.account;
        Client client = Objects.requireNonNull(clientsById.get(account.clientId));
        client.creditNanos = settleCredit(client.creditNanos, slice);
        account.creditNanos = settleCredit(account.creditNanos, slice);
        if (--client.sliceCount == 0) {
            clientsById.remove(account.clientId);
        }
        idleWorkerCount += releasesWorker ? 1 : 0;
        if (hasTaskEnded && (slice.kind == Slice.Kind.FIRST || slice.kind == Slice.Kind.LATER)) {
            changeStartedCount(account, -1);
        }
    }

    int getWaitingCount() {
        return waitingCount;
    }

    private static long settleCredit(long creditNanos, Slice slice) {
        return Math.min(Scheduler.SLICE_NANOS, creditNanos + Scheduler.SLICE_NANOS - slice.costNanos);
    }

    private void changeStartedCount(Account account, int change) {
        account.startedCount += change;
        startedTasks.addAmount(account.clientId, change);
    }

    private boolean isRunnable(Client client, LongPredicate isClientEligible) {
        return isClientEligible.test(client.clientId) && client.accounts.hasMember(this::isRunnable);
    }

    private boolean isRunnable(Account account) {
        return switch ((account.laterSlices.isEmpty() ? account.firstSlices : account.laterSlices).element().kind) {
            case WAKE_UP -> true;
            case LATER, ACTION -> idleWorkerCount > 0;
            case FIRST ->
                idleWorkerCount > 0
                        && (startedTasks.getTotalAmount() < softStartedLimit
                                || (account.startedCount == 0 && startedTasks.hasRoom(account.clientId, 1)));
        };
    }
}

package io.orthant.testkit.simulator;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A write request of one producer: how to send it, and what it does to a cell. */
record ModelWrite(
        String text,
        Sender sender,
        Effect effect,
        @Nullable ModelExpression savedTag,
        @Nullable TagChange tagChange) {
    /** The tag that a save, replace or drop writes as a whole, and those that it reads. */
    record TagChange(int targetTag, List<Integer> sourceTags, boolean isReplacement) {}

    interface Sender {
        CompletableFuture<?> send(NodeCore core, WriteOptions options);
    }

    interface Effect {
        CellState apply(int chunk, CellState state);
    }

    /** Draws any kind of write; {@code maxFillerCount} limits the IDs that only add log volume. */
    static ModelWrite drawWrite(RandomGenerator random, int producer, int maxFillerCount) {
        int tag = random.nextInt(Users.TAGS_PER_PRODUCER);
        return switch (random.nextInt(20)) {
            case 0 -> tag == 0 ? createPrefixDrop(producer) : createDrop(producer, tag);
            case 6 -> createIdleDrop(producer, tag, random.nextBoolean());
            case 1, 5 -> drawDeletion(random, producer);
            case 2, 3, 4 -> drawSave(random, producer, tag);
            default -> drawUpdate(random, producer, maxFillerCount, true);
        };
    }

    /** Only a request with a producer ID {@code allowsIncrements}. */
    static ModelWrite drawUpdate(RandomGenerator random, int producer, int maxFillerCount, boolean allowsIncrements) {
        List<Step> steps = new ArrayList<>();
        long chunkMask = random.nextInt(3) == 0 ? 0xFFL << (8 * random.nextInt(Users.CHUNK_COUNT)) : -1L;
        for (int i = random.nextInt(1, 5); i > 0; i--) {
            if (random.nextInt(30) == 0) {
                // As the Kafka consumer sends them, between other updates.
                steps.add(new Step(
                        random.nextBoolean() ? Kind.DELETE_USERS : Kind.SUPPRESS_USERS,
                        0,
                        random.longs(3).reduce(chunkMask, (first, second) -> first & second)));
            }
            // Only logs of disk format version 1 hold a CLEAR, so it never meets a concurrent staged operation.
            Kind kind = producer != Users.SHARED_PRODUCER && random.nextInt(30) == 0
                    ? Kind.CLEAR
                    : switch (random.nextInt(12)) {
                        case 0, 1 -> Kind.PUT;
                        case 2, 3 -> allowsIncrements ? Kind.INCREMENT : Kind.PUT;
                        case 4 -> random.nextInt(4) == 0 ? Kind.UNASSIGN : Kind.ASSIGN;
                        default -> random.nextBoolean() ? Kind.ADD : Kind.REMOVE;
                    };
            steps.add(new Step(
                    kind,
                    random.nextInt(Users.TAGS_PER_PRODUCER),
                    kind == Kind.CLEAR ? 0 : random.nextLong() & chunkMask));
        }
        long[] fillerIds = new long[random.nextInt(4) == 0 ? random.nextInt(maxFillerCount) : 0];
        Arrays.setAll(fillerIds, _ -> random.nextLong(10L << IdInterval.CHUNK_BITS));
        return createUpdate(producer, steps, fillerIds);
    }

    /** One update of a batch; {@code users} has one byte per chunk. */
    record Step(Kind kind, int tag, long users) {
        @Override
        public String toString() {
            return kind + " " + (char) ('a' + tag) + " " + Long.toHexString(users);
        }

        /** Returns the value of a put or an increment for a cell's user, from -1 to 3 in halves. It depends on {@link #users}. */
        int getHalves(int user) {
            return (int) (Long.remainderUnsigned(users, 1009) * (user + 1) % 9) - 2;
        }

        void appendTo(UpdateBatch.Builder batch, int producer) {
            long[] userIds = Users.toUserIds(producer, users);
            String name = kind.deletesUsers() ? UpdateBatch.NO_TAG : Users.getTagName(producer, tag);
            if (kind.hasValues()) {
                long[] values = IntStream.range(0, Long.SIZE)
                        .filter(bit -> (users >>> bit & 1) != 0)
                        .mapToLong(bit -> getHalves(bit % Users.USERS_PER_CELL) * Decimals.ONE / 2)
                        .toArray();
                batch.appendValues(kind, name, IdValues.ofIntegers(userIds, values, false));
            } else if (kind.hasPrefix()) {
                batch.appendAssignment(
                        Users.getTagPrefix(producer), kind == Kind.ASSIGN ? name : null, IdSet.of(userIds));
            } else {
                batch.append(kind, name, IdSet.of(userIds));
            }
        }

        CellState applyTo(int chunk, CellState state) {
            int cellUsers = getUsers(users, chunk);
            return switch (kind) {
                case ADD -> state.addUsers(tag, cellUsers);
                case REMOVE -> state.removeUsers(tag, cellUsers);
                case PUT -> state.putValues(tag, cellUsers, (user, _) -> getHalves(user));
                case INCREMENT -> state.putValues(tag, cellUsers, (user, halves) -> halves + getHalves(user));
                case ASSIGN -> state.removeFromOtherTags(tag, cellUsers).addUsers(tag, cellUsers);
                case UNASSIGN -> state.removeFromOtherTags(-1, cellUsers);
                case DELETE_USERS -> state.deleteUsers(cellUsers);
                case SUPPRESS_USERS -> state.suppressUsers(cellUsers);
                default -> state.withMembers(tag, 0);
            };
        }
    }

    static ModelWrite createUpdate(int producer, List<Step> steps, long[] fillerIds) {
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        steps.forEach(step -> step.appendTo(builder, producer));
        if (fillerIds.length > 0) {
            builder.append(Kind.REMOVE, "filler", fillerIds, fillerIds.length);
        }
        UpdateBatch batch = builder.build();
        Effect effect = (chunk, state) -> {
            CellState result = state;
            for (Step step : steps) {
                result = step.applyTo(chunk, result);
            }
            return result;
        };
        return new ModelWrite(
                steps.toString(), (core, options) -> core.getWrites().update(batch, options), effect, null, null);
    }

    static ModelWrite createDrop(int producer, int tag) {
        String name = Users.getTagName(producer, tag);
        return new ModelWrite(
                "drop " + name,
                (core, options) -> core.getTagOperations().dropTags(TagSet.ofName(name), options),
                (_, state) -> state.withMembers(tag, 0),
                null,
                new TagChange(tag, List.of(), false));
    }

    /** A limit of 0 s makes every tag idle, and one of a day none, so that the drop is staged and then aborted. */
    private static ModelWrite createIdleDrop(int producer, int tag, boolean isIdle) {
        TagSet targets = TagSet.ofName(Users.getTagName(producer, tag));
        long maxIdleSeconds = isIdle ? 0 : 86_400;
        return new ModelWrite(
                "drop " + targets + " if idle for " + maxIdleSeconds + " s",
                (core, options) -> core.getTagOperations()
                        .dropIdleTags(targets, maxIdleSeconds, () -> CompletableFuture.completedFuture(true), options),
                (_, state) -> isIdle ? state.withMembers(tag, 0) : state,
                null,
                null);
    }

    private static ModelWrite createPrefixDrop(int producer) {
        TagSet targets = TagSet.ofPrefix(Users.getTagPrefix(producer));
        return new ModelWrite(
                "drop " + targets,
                (core, options) -> core.getTagOperations().dropTags(targets, options),
                (_, state) -> state.withoutTags(),
                null,
                null);
    }

    static ModelWrite drawReplacement(RandomGenerator random, int producer, int tag) {
        String name = Users.getTagName(producer, tag);
        long users = random.nextLong() >>> (8 * random.nextInt(3)) | 1;
        Step input = new Step(random.nextBoolean() ? Kind.ADD : Kind.PUT, tag, users);
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        input.appendTo(builder, producer);
        UpdateBatch batch = builder.build();
        // An interval ends where that of the next tag starts, and its ranges stage no copy before their first member.
        TagSet targets = switch (Long.bitCount(users) % 3) {
            case 0 -> TagSet.ofName(name);
            case 1 -> TagSet.ofPrefix(name);
            default -> TagSet.ofInterval(new TagInterval(name, Users.getTagName(producer, tag + 1)));
        };
        return new ModelWrite(
                "replace " + targets + " by " + input,
                (core, options) -> replaceTags(core, targets, batch, options),
                (chunk, state) -> input.applyTo(chunk, state.withMembers(tag, 0)),
                null,
                new TagChange(tag, List.of(), true));
    }

    static CompletableFuture<Void> replaceTag(NodeCore core, String tag, UpdateBatch members, WriteOptions options) {
        return replaceTags(core, TagSet.ofName(tag), members, options);
    }

    private static CompletableFuture<Void> replaceTags(
            NodeCore core, TagSet targets, UpdateBatch members, WriteOptions options) {
        return core.getTagOperations()
                .beginReplacement(targets, options)
                .thenCompose(replacement -> replacement
                        .addMembers(members)
                        .thenCompose(_ -> replacement.commit())
                        .whenComplete((_, _) -> replacement.abort()));
    }

    /** Half of the saves toggle members, so that applying one twice is visible. */
    static ModelWrite drawSave(RandomGenerator random, int producer, int tag) {
        ModelExpression target = ModelExpression.ofTag(producer, tag);
        ModelExpression operand = ModelExpression.drawOverTags(random, producer, random.nextInt(2));
        ModelExpression source = random.nextBoolean() ? target.toggle(operand) : operand;
        return new ModelWrite(
                "save " + target + " = " + source,
                (core, options) -> core.getTagOperations().saveTag(target.text(), source.text(), true, options),
                (_, state) -> state.withMembers(tag, source.meaning().selectUsers(producer, state)),
                target,
                new TagChange(tag, source.listReadTags(producer), false));
    }

    /** Draws a deletion, a suppression or the end of one. The last takes more users, so that most stay addable. */
    static ModelWrite drawDeletion(RandomGenerator random, int producer) {
        Kind kind = List.of(Kind.DELETE_USERS, Kind.SUPPRESS_USERS, Kind.UNSUPPRESS_USERS)
                .get(random.nextInt(3));
        long sparseUsers = random.longs(2).reduce(-1L, (first, second) -> first & second) | 1;
        long users = kind == Kind.UNSUPPRESS_USERS ? ~sparseUsers | 1 : sparseUsers;
        IdSet userIds = IdSet.of(Users.toUserIds(producer, users));
        return new ModelWrite(
                kind + " " + Long.toHexString(users),
                (core, options) -> switch (kind) {
                    case SUPPRESS_USERS -> core.getWrites().suppressUsers(userIds, options);
                    case UNSUPPRESS_USERS -> core.getWrites().unsuppressUsers(userIds, options);
                    default -> core.getWrites().deleteUsers(userIds, options);
                },
                (chunk, state) -> switch (kind) {
                    case SUPPRESS_USERS -> state.suppressUsers(getUsers(users, chunk));
                    case UNSUPPRESS_USERS -> state.unsuppressUsers(getUsers(users, chunk));
                    default -> state.deleteUsers(getUsers(users, chunk));
                },
                null,
                null);
    }

    private static int getUsers(long masksByChunk, int chunk) {
        return (int) (masksByChunk >>> (8 * chunk)) & 0xFF;
    }

    Set<CellState> applyToAll(int chunk, Set<CellState> states) {
        return states.stream().map(state -> effect.apply(chunk, state)).collect(Collectors.toSet());
    }
}

package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.names.SelectionScan;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the subterms of a {@link GroupNode}, and then opens its named tags and those of each matcher, a batch at a time. */
final class GroupFrame extends Binder.Frame {
    /** Some of a group's tags. */
    interface TagIterator {
        /** Writes the next IDs to {@code tagIds} and returns their count, which may be 0, or -1 after the last. */
        int readTagIds(int[] tagIds);

        /** Reports the scan cost of each ID, in their order. */
        default void reportCost(long cost) {}
    }

    /** The plan has prefetched this many named tags of each group. */
    static final int LEADING_TAG_COUNT = 8;

    /** Counting the tags of more would leave no chance to pause. */
    private static final int MAX_COUNTED_MATCHERS = 2;

    private static final Node[] NO_NODES = {};
    private static final TagIterator NO_TAGS = _ -> -1;

    private final Term.Group group;
    private final StoredSets.@Nullable Reader storedSets;
    private final List<Node> subterms = new ArrayList<>(0);
    private Operand[] operands = new Operand[4];
    private int count;
    private int nextSubterm;

    /** The index of the next matcher; -1 stands for the named tags. */
    private int nextSource = -1;

    private TagIterator tags = NO_TAGS;

    // The IDs that have been read into the workspace, and the next to open.
    private int batchCount;
    private int batchIndex;

    /** Whether the group has fewer operands than its threshold, and so is empty. */
    private boolean isUnreachable;

    private GroupFrame(Pass pass, @Nullable Term sharedTerm, Term.Group group, StoredSets.@Nullable Reader storedSets) {
        super(pass, sharedTerm);
        this.group = group;
        this.storedSets = storedSets;
    }

    static GroupFrame ofTerm(Pass pass, Term.Group group, StoredSets.@Nullable Reader storedSets) {
        GroupFrame frame = new GroupFrame(pass, group, group, storedSets);
        frame.isUnreachable = group.threshold() > 1
                && group.matchers().size() <= MAX_COUNTED_MATCHERS
                && frame.countMaxOperands() < group.threshold();
        return frame;
    }

    /** Returns a frame for the tags of one block, which builds on the stored sets within it. */
    static GroupFrame ofBlock(Pass pass, StoredSets.Reader storedSets, StoredSets.Block block) {
        int maxCount = (1 << block.countDigits()) - 1;
        int threshold = maxCount == 1 ? 1 : maxCount + 1;
        GroupFrame frame = new GroupFrame(pass, null, Term.Group.of(threshold, List.of(), List.of(), List.of()), null);
        frame.tags = new TagCover(frame, storedSets, block.blocks(), block.index(), maxCount, null, false);
        return frame;
    }

    int getMaxPartialDigitCount() {
        return CounterNode.countDigits(group.threshold()) + 1;
    }

    @Override
    @Nullable
    Term takeChildTerm() {
        return isUnreachable || nextSubterm == group.subterms().size()
                ? null
                : group.subterms().get(nextSubterm++);
    }

    @Override
    void addChild(Node child) {
        if (child.cardinality > 0) {
            subterms.add(child);
        }
    }

    @Override
    boolean openOperands() {
        Workspace workspace = pass.workspace;
        if (batchIndex == batchCount) {
            return !isUnreachable && readBatch();
        }
        // A cold tag ends the unit, and lets the binder check the limits.
        long earlierBytes = workspace.getReservedBytes();
        for (long maxCost = workspace.cost + Costs.COLD_LOAD; batchIndex < batchCount && workspace.cost < maxCost; ) {
            tags.reportCost(addOperand(workspace.openTag(pass.version, workspace.tagIds[batchIndex++])));
        }
        byteCount += workspace.getReservedBytes() - earlierBytes;
        return true;
    }

    /** Returns the cost of scanning {@code operand}. */
    long addOperand(Operand operand) {
        if (operand.isEmpty(pass.fromTile)) {
            return 0;
        }
        if (count == operands.length) {
            operands = Arrays.copyOf(operands, 4 * count);
        }
        operands[count++] = operand;
        operandCount += operand.encoding == TagView.BITSET ? operand.count : 1;
        byteCount += operand.isEnumerated() ? OperandTable.computeMaxBytes(operand, pass.getTileCount()) : 0;
        return GroupNode.estimateScanCost(operand, operand.countElements(0, operand.tileCount));
    }

    @Override
    Node buildNode() {
        Node[] children = subterms.toArray(NO_NODES);
        return group.isUnion() || isUnreachable
                ? new UnionNode(pass, operands, count, children)
                : new CounterNode(pass, group.threshold(), operands, count, children);
    }

    @Override
    void replaceContent(Operand register) {
        subterms.clear();
        count = 0;
        addOperand(register);
    }

    private boolean readBatch() {
        Workspace workspace = pass.workspace;
        int readCount = tags.readTagIds(workspace.tagIds);
        if (readCount < 0) {
            if (nextSource == group.matchers().size()) {
                return false;
            }
            tags = nextSource < 0
                    ? iterateNamedTags()
                    : iterateMatches(group.matchers().get(nextSource));
            nextSource++;
            return true;
        }
        batchIndex = 0;
        batchCount = readCount;
        if (nextSource > 0 || group.tags().size() > LEADING_TAG_COUNT || term == null) {
            workspace.prefetchTags(pass.version, batchCount);
        }
        return true;
    }

    private TagIterator iterateNamedTags() {
        List<TagKey> keys = group.tags();
        if (keys.isEmpty()) {
            return NO_TAGS;
        }
        int[] tagIds = new int[keys.size()];
        TagDictionary dictionary = pass.version.getTagDictionary();
        for (int index = 0; index < tagIds.length; index++) {
            tagIds[index] = keys.get(index).findId(dictionary);
        }
        // A count of named tags may repeat one, which a stored count cannot.
        if (storedSets != null && group.isUnion() && TagBlocks.isStorable(tagIds.length)) {
            return coverTags(storedSets, TagBlocks.ofList(tagIds));
        }
        return iterateIds(tagIds);
    }

    /** Adds the column or the stored sets that stand in for some of the tags, and returns the other tags. */
    private TagIterator coverTags(StoredSets.Reader reader, TagBlocks blocks) {
        String family = group.isUnion() ? group.family() : null;
        Column column = family == null ? null : reader.findColumn(pass.workspace, family);
        long codeSet = column == null || pass.planCount < ColumnNode.MIN_PASS_PLANS
                ? 0
                : column.tags().findCodes(blocks.getTagIds());
        if (column != null && codeSet != 0) {
            ColumnNode node = new ColumnNode(pass, column, codeSet);
            long savedCost = column.tags().sumScanCosts(codeSet)
                    - node.scanCost * pass.version.getTileCount() / pass.getTileCount();
            if (savedCost > 0) {
                reader.recordColumnUse(column, savedCost);
                addChild(node);
                operandCount += node.operandCount;
                return iterateIds(column.tags().listOtherTags(blocks.getTagIds()));
            }
        }
        int maxCount = group.threshold() == Term.Group.PARITY ? Integer.MAX_VALUE : group.threshold();
        return new TagCover(this, reader, blocks, 0, maxCount, column == null ? family : null, true);
    }

    private static TagIterator iterateIds(int[] tagIds) {
        int[] nextIndex = {0};
        return batch -> {
            int length = Math.min(batch.length, tagIds.length - nextIndex[0]);
            System.arraycopy(tagIds, nextIndex[0], batch, 0, length);
            nextIndex[0] += length;
            return length > 0 ? length : -1;
        };
    }

    private TagIterator iterateMatches(Expression.TagMatcher matcher) {
        return iterateScan(matcher, pass.version.getTagDictionary().startScan(matcher));
    }

    /** Runs one step of {@code scan}. While that is unfinished, the iterator lists no tag, and replaces itself in each call. */
    private TagIterator iterateScan(Expression.TagMatcher matcher, SelectionScan scan) {
        TagSelection selection = pass.workspace.advanceScan(scan);
        if (selection == null) {
            return _ -> {
                tags = iterateScan(matcher, scan);
                return 0;
            };
        }
        return storedSets != null && TagBlocks.isStorable(selection.getTagCount())
                ? coverTags(storedSets, storedSets.provideBlocks(matcher, selection))
                : new SelectedTags(pass.workspace, pass.version, selection);
    }

    private long countMaxOperands() {
        long maxCount = (long) group.tags().size() + group.subterms().size();
        for (int index = 0; index < group.matchers().size() && maxCount < group.threshold(); index++) {
            SelectionScan scan =
                    pass.version.getTagDictionary().startScan(group.matchers().get(index));
            maxCount += scan.isSingleStep() ? scan.finish().getTagCount() : scan.getCandidateCount();
        }
        return maxCount;
    }
}

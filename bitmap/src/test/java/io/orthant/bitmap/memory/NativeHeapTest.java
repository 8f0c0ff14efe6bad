package io.orthant.bitmap.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.kernel.Memory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NativeHeapTest {
    private record Block(long address, byte[] content) {}

    @Test
    void usesThePageSizeOfTheKernel() throws IOException {
        byte[] output = new ProcessBuilder("getconf", "PAGESIZE")
                .start()
                .getInputStream()
                .readAllBytes();
        assertThat(Regions.roundToPages(1))
                .isEqualTo(Long.parseLong(new String(output, StandardCharsets.UTF_8).strip()));
    }

    @Test
    void allocatesInSpareRegionsAndFreesThemAboveTheBudget() {
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            heap.allocate(256 << 20);
            long initialBytes = heap.getReservedBytes();
            heap.refillSpareRegions();
            assertThat(heap.getReservedBytes()).isEqualTo(initialBytes + (8 << 20));

            heap.allocate(3 << 20);
            assertThat(heap.getReservedBytes()).isEqualTo(initialBytes + (8 << 20));

            heap.setBudgetBytes(initialBytes);
            heap.refillSpareRegions();
            assertThat(heap.getReservedBytes()).isEqualTo(initialBytes + (4 << 20));
        }
    }

    @Test
    void keepsBlocksApartAndReturnsEmptyRegions() {
        SplittableRandom random = new SplittableRandom(1);
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            List<Block> blocks = new ArrayList<>();
            for (int step = 0; step < 20_000 || !blocks.isEmpty(); step++) {
                if (step < 20_000 && (blocks.isEmpty() || random.nextInt(5) < 3)) {
                    byte[] content = new byte[random.nextInt(1 << (step % 2_000 == 0 ? 23 : random.nextInt(18)))];
                    random.nextBytes(content);
                    blocks.add(new Block(heap.allocate(content.length), content));
                    Native.write(blocks.getLast().address(), content, 0, content.length);
                } else {
                    Block block = blocks.remove(random.nextInt(blocks.size()));
                    byte[] content = new byte[block.content().length];
                    Memory.read(block.address(), content, 0, content.length);
                    assertThat(Arrays.mismatch(content, block.content())).isEqualTo(-1);
                    heap.release(block.address());
                }
                if (step % 100 == 0) {
                    heap.evacuateRegions(random.nextInt(8 << 20));
                    heap.releaseFreePages();
                }
            }
            assertThat(heap.getUsedBytes()).isZero();
            assertThat(heap.getReservedBytes()).isLessThan(9 << 20);
        }
    }
}

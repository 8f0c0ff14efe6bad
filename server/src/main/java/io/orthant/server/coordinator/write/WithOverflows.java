package io.orthant.server.coordinator.write;

import io.orthant.bitmap.ids.UpdateBatch;
import java.util.List;

/** The result of a write, and for some ranges the increments that they have not applied because the sum would be out of range. */
public record WithOverflows<T>(T result, List<UpdateBatch> overflows) {}

/** The latest result of each recent count on each range, from which a repeat is computed without a scan. */
@NullMarked
package io.orthant.server.coordinator.read.repeats;

import org.jspecify.annotations.NullMarked;

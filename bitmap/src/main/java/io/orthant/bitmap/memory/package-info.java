/** Reference-counted native memory, which is freed explicitly instead of by the garbage collector. */
package io.orthant.bitmap.memory;

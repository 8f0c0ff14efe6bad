/**
 * The storage and the scans of tags whose members have values. A tag's values are integers, <em>units</em>, of its last decimal
 * place. journal/values.md has the measurements.
 */
package io.orthant.bitmap.values;

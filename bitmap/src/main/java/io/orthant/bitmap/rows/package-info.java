/** The mapping between a range's user IDs and its dense row numbers. */
package io.orthant.bitmap.rows;

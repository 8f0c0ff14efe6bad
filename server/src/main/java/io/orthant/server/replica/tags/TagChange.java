package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagSet;

/**
 * An operation that a range has staged.
 *
 * @param addsUsers whether its switch may also add known users
 */
public record TagChange(long operationId, TagSet targets, boolean addsUsers) {}

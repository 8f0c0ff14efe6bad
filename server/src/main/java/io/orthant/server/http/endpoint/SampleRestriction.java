package io.orthant.server.http.endpoint;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Limits the samples of a token that may not read user IDs. Anyone can compute the bucket of an ID, so a narrow sample, or
 * an intersection of samples with different salts, would hold one chosen user.
 */
final class SampleRestriction {
    private static final int BUCKETS_PER_PERCENT = Expression.Sample.BUCKET_COUNT / 100;

    /** Spares most expressions a second parse. */
    private static final Pattern KEYWORD = Pattern.compile("sample", Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

    private SampleRestriction() {}

    /** Throws {@code forbidden} unless all samples of {@code expressions} have one salt and whole percentages. */
    static void checkExpressions(List<String> expressions) {
        Set<String> salts = new HashSet<>();
        for (String expression : expressions) {
            if (KEYWORD.matcher(expression).find()) {
                checkSamples(ExpressionParser.parse(expression), salts);
            }
        }
    }

    private static void checkSamples(Expression expression, Set<String> salts) {
        if (expression instanceof Expression.Sample(int fromBucket, int toBucket, String salt)) {
            salts.add(salt);
            if (salts.size() > 1 || fromBucket % BUCKETS_PER_PERCENT != 0 || toBucket % BUCKETS_PER_PERCENT != 0) {
                throw new OrthantException(
                        ErrorCode.FORBIDDEN,
                        "without the role \"export\", the samples of a request must have whole percentages and one salt,"
                                + " because other samples can select a single user");
            }
        }
        expression.getChildren().forEach(child -> checkSamples(child, salts));
    }
}

package io.orthant.server.http.exchange;

import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.http.parameter.ReportFields;
import java.util.List;

/** Reserves the heap that a request's expressions and tag names take once they are parsed, up to 30 times their text. */
public final class OperandMemory {
    /** A syntax node, an operand, a string with its array, and the references to them. */
    private static final int BYTES_PER_WORD = 160;

    /** Ordinary counts reserve nothing, so that bulk requests cannot lock them out. */
    private static final int MAX_EXEMPT_WORD_COUNT = 256;

    private OperandMemory() {}

    /** Throws {@code overloaded} if the budget is used up. */
    static void reserveMemory(Request request) {
        Parameters parameters = request.getParameters();
        reserveMemory(
                request,
                parameters.getOrDefault(
                        Fields.EXPRESSIONS,
                        List.of(
                                parameters.getOrDefault(Fields.EXPRESSION, ""),
                                parameters.getOrDefault(ReportFields.BASE, ""))),
                parameters.getOrDefault(Fields.TAGS, List.of()).size());
    }

    /** Like {@link #reserveMemory(Request)}, for {@code expressions} and {@code tagCount} names. */
    public static void reserveMemory(Request request, List<String> expressions, int tagCount) {
        long wordCount = tagCount;
        for (String expression : expressions) {
            wordCount += countWords(expression);
        }
        if (wordCount > MAX_EXEMPT_WORD_COUNT) {
            request.reserveMemory(wordCount * BYTES_PER_WORD);
        }
    }

    /** An upper bound for the operands and operators, without parsing. */
    private static long countWords(String expression) {
        int wordCount = 0;
        boolean isInWord = false;
        for (int index = 0; index < expression.length(); index++) {
            char character = expression.charAt(index);
            boolean isWordCharacter = Character.isLetterOrDigit(character) || "_:.-/*".indexOf(character) >= 0;
            if (isWordCharacter ? !isInWord : character != ' ' && character != ',') {
                wordCount++;
            }
            isInWord = isWordCharacter;
        }
        return wordCount;
    }
}

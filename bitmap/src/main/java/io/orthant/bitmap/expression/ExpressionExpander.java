package io.orthant.bitmap.expression;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the expressions of one request into text that {@link ExpressionParser} reads. {@code @NAME} becomes the definition's
 * expression in parentheses, and <code>{today-N}</code> becomes an ISO date. Text in quotes stays as it is, and a date
 * right after it becomes the end of that name. The position of an error
 * refers to the text before the expansion.
 */
public final class ExpressionExpander {
    /** For all expressions of a request together. Definitions that each use the next one twice would double it at every level. */
    public static final int MAX_TEXT_LENGTH = 1 << 20;

    private static final Pattern RELATIVE_DATE =
            Pattern.compile("\\{ *today *(?:([-+]) *([0-9]{1,5}) *)?}", Pattern.CASE_INSENSITIVE);

    /** A reference or a relative date in the source, and its replacement in the output. The ends are exclusive. */
    private record Substitution(int sourceStart, int sourceEnd, int outputStart, int outputEnd) {}

    private final UnaryOperator<String> resolver;
    private final LocalDate today;
    private final Set<String> usedNames = new LinkedHashSet<>();

    /** The definitions whose expansion has begun and not ended, outermost first. */
    private final List<String> openNames = new ArrayList<>();

    private int remainingLength = MAX_TEXT_LENGTH;
    private boolean hasUsedToday;

    /** {@code resolver} returns the expression of a definition, or throws {@link IllegalArgumentException} if it has none. */
    public ExpressionExpander(UnaryOperator<String> resolver, LocalDate today) {
        this.resolver = resolver;
        this.today = today;
    }

    /** Returns false if {@code text} certainly has no reference and no relative date. */
    public static boolean mayNeedExpansion(String text) {
        return text.indexOf('@') >= 0 || text.indexOf('{') >= 0;
    }

    public static boolean hasRelativeDate(String text) {
        return text.indexOf('{') >= 0 && RELATIVE_DATE.matcher(text).find();
    }

    /** Returns the names of the definitions that the valid expression {@code text} uses directly. */
    public static Set<String> listReferences(String text) {
        ExpressionExpander expander = new ExpressionExpander(_ -> "", LocalDate.EPOCH);
        expander.appendExpansion(text, new StringBuilder(), new ArrayList<>());
        return expander.usedNames;
    }

    /**
     * Parses the stored definition {@code text} with {@code ALL} for each reference. It accepts any bounds of a tag range, since
     * they may have become invalid with the date or a release. So the result only names operands, and must not be evaluated.
     */
    public static Expression parseOwnOperands(String text, LocalDate today) {
        StringBuilder output = new StringBuilder();
        ExpressionExpander expander = new ExpressionExpander(_ -> "ALL", today);
        expander.remainingLength = Integer.MAX_VALUE;
        expander.appendExpansion(text, output, new ArrayList<>());
        return ExpressionParser.parseFormat3(output.toString());
    }

    /**
     * Returns whether the expansion of {@code texts} succeeds within {@code maxLength} characters, with work in proportion to that.
     *
     * @param resolver returns null for an unknown definition
     */
    public static boolean isExpansionSmall(
            List<String> texts, int maxLength, Function<String, @Nullable String> resolver) {
        ExpressionExpander expander = new ExpressionExpander(
                name -> {
                    String expression = resolver.apply(name);
                    if (expression == null) {
                        throw new IllegalArgumentException("unknown definition");
                    }
                    return expression;
                },
                LocalDate.EPOCH);
        expander.remainingLength = maxLength;
        StringBuilder output = new StringBuilder();
        try {
            for (String text : texts) {
                if (output.length() + text.length() > maxLength) {
                    return false;
                }
                expander.appendExpansion(text, output, new ArrayList<>());
            }
        } catch (ExpressionException _) {
            return false;
        }
        return output.length() <= maxLength;
    }

    /** Returns {@code name} as an expression refers to it. */
    public static String formatReference(String name) {
        return "@" + TagNames.quote(name);
    }

    /** Returns whether an expansion so far, even a failed one, has asked for a definition. */
    public boolean hasUsedDefinitions() {
        return !usedNames.isEmpty();
    }

    public boolean hasUsedToday() {
        return hasUsedToday;
    }

    /**
     * Returns the expansion of {@code text}. Unless that equals {@code text}, it is a valid expression.
     *
     * @throws ExpressionException if it is not, or is past a limit
     */
    public String expandExpression(String text) {
        if (!mayNeedExpansion(text)) {
            return text;
        }
        StringBuilder output = new StringBuilder();
        List<Substitution> substitutions = new ArrayList<>();
        appendExpansion(text, output, substitutions);
        if (substitutions.isEmpty()) {
            return text;
        }
        remainingLength -= output.length();
        String expansion = output.toString();
        try {
            ExpressionParser.parse(expansion);
        } catch (ExpressionException e) {
            throw relocateError(e, text, expansion.offsetByCodePoints(0, e.getPosition() - 1), substitutions);
        }
        return expansion;
    }

    /** Like {@link #expandExpression}, for the new expression of the definition {@code name}, which must not lead back to it. */
    public String expandDefinition(String name, String text) {
        openNames.add(name);
        String expansion = expandExpression(text);
        openNames.removeLast();
        return expansion;
    }

    private void appendExpansion(String text, StringBuilder output, List<Substitution> substitutions) {
        int copiedLength = 0;
        for (int index = 0; index < text.length(); ) {
            char character = text.charAt(index);
            if (character == '@' || character == '{') {
                boolean followsQuotedName = index > copiedLength && Lexer.isQuote(text.charAt(index - 1));
                output.append(text, copiedLength, index);
                int outputStart = output.length();
                copiedLength =
                        character == '@' ? appendDefinition(text, index, output) : appendDate(text, index, output);
                if (character == '{' && followsQuotedName) {
                    // Moves the closing quote behind the date.
                    output.append(text.charAt(index - 1)).deleteCharAt(outputStart - 1);
                }
                substitutions.add(new Substitution(index, copiedLength, outputStart, output.length()));
                index = copiedLength;
            } else {
                index = Lexer.isQuote(character) ? Lexer.readAt(text, index).getTokenEnd() : index + 1;
            }
        }
        output.append(text, copiedLength, text.length());
    }

    /** Returns the end of the relative date that starts at {@code start}. */
    private int appendDate(String text, int start, StringBuilder output) {
        Matcher date = RELATIVE_DATE.matcher(text).region(start, text.length());
        if (!date.lookingAt()) {
            throw new ExpressionException(
                    "expected {today} or {today-N}, where N is a number of days below 100000; a tag name with \"{\""
                            + " needs quotes",
                    text,
                    start,
                    false);
        }
        hasUsedToday = true;
        output.append(today.plusDays(date.group(1) == null ? 0 : Integer.parseInt(date.group(1) + date.group(2))));
        return date.end();
    }

    /** Returns the end of the reference that starts at {@code start}. */
    private int appendDefinition(String text, int start, StringBuilder output) {
        Lexer lexer = readName(text, start);
        String name;
        String expression;
        try {
            name = TagNames.normalize(lexer.getValue());
            usedNames.add(name);
            requireNoCycle(name);
            expression = resolver.apply(name);
        } catch (IllegalArgumentException e) {
            throw new ExpressionException(String.valueOf(e.getMessage()), text, start, false);
        }
        String exceededLimit = findExceededLimit(output.length() + expression.length());
        if (exceededLimit != null) {
            throw new ExpressionException("the expansion has more than " + exceededLimit, text, start, true);
        }
        openNames.add(name);
        try {
            output.append('(');
            if (mayNeedExpansion(expression)) {
                appendExpansion(expression, output, new ArrayList<>());
            } else {
                output.append(expression);
            }
        } catch (ExpressionException e) {
            throw new ExpressionException(e.getProblem(), text, start, e.isLimitExceeded());
        }
        output.append(')');
        openNames.removeLast();
        return lexer.getTokenEnd();
    }

    private static Lexer readName(String text, int referenceStart) {
        int index = referenceStart + 1;
        boolean isAfterName = referenceStart > 0 && Lexer.isBareCharacter(text.codePointBefore(referenceStart));
        if (!isAfterName
                && index < text.length()
                && (Lexer.isBareCharacter(text.codePointAt(index)) || Lexer.isQuote(text.charAt(index)))) {
            Lexer lexer = Lexer.readAt(text, index);
            if (lexer.getKind() != Lexer.Kind.PATTERN) {
                return lexer;
            }
        }
        throw new ExpressionException(
                "unexpected character \"@\"; @NAME uses one definition, and a tag name with this character needs quotes",
                text,
                referenceStart,
                false);
    }

    private void requireNoCycle(String name) {
        int index = openNames.indexOf(name);
        if (index >= 0) {
            throw new IllegalArgumentException("a definition cannot use itself: "
                    + openNames.stream()
                            .skip(index)
                            .map(open -> formatReference(open) + " uses ")
                            .collect(Collectors.joining())
                    + formatReference(name));
        }
    }

    private @Nullable String findExceededLimit(int outputLength) {
        if (openNames.size() >= ExpressionParser.MAX_DEPTH) {
            return ExpressionParser.MAX_DEPTH + " levels of definitions";
        }
        return outputLength > remainingLength ? MAX_TEXT_LENGTH + " characters" : null;
    }

    private static ExpressionException relocateError(
            ExpressionException error, String text, int outputIndex, List<Substitution> substitutions) {
        Substitution previous = substitutions.stream()
                .filter(substitution -> substitution.outputStart() <= outputIndex)
                .reduce(new Substitution(0, 0, 0, 0), (_, later) -> later);
        String problem = error.getProblem();
        if (outputIndex >= previous.outputEnd()) {
            int sourceIndex = previous.sourceEnd() + outputIndex - previous.outputEnd();
            return new ExpressionException(problem, text, sourceIndex, error.isLimitExceeded());
        }
        String source = text.substring(previous.sourceStart(), previous.sourceEnd());
        if (source.startsWith("@")) {
            problem = outputIndex == previous.outputStart() && !error.isLimitExceeded()
                    ? problem.replace("found \"(\"", "found the definition " + source)
                    : "in " + source + ", " + problem;
        }
        return new ExpressionException(problem, text, previous.sourceStart(), error.isLimitExceeded());
    }
}

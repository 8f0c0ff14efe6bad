package io.orthant.bitmap.expression;

import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Splits an expression into tokens, one at a time. */
final class Lexer {
    enum Kind {
        BARE_NAME,
        QUOTED_NAME,
        PATTERN,
        AND,
        OR,
        XOR,
        NOT,
        BUT,
        ALL,
        ANY,
        AT_LEAST,
        OPEN,
        CLOSE,
        COMMA,
        /** A comparison operator other than {@code ==}, which is a name except after an operand. */
        OPERATOR,
        END
    }

    // Word processors and locales pair these in every way, so any member of a family closes a typographic quote.
    private static final String DOUBLE_QUOTES = "\"“”„‟«»";
    private static final String SINGLE_QUOTES = "'‘’‚‛‹›";

    private static final Operator[] OPERATORS = Operator.values();

    private final String text;
    private int tokenStart;
    private int index;
    private Kind kind = Kind.END;
    private String value = "";

    Lexer(String text) {
        this.text = text;
    }

    /** Returns a lexer at the token that starts at {@code index}, or after the spaces there. */
    static Lexer readAt(String text, int index) {
        Lexer lexer = new Lexer(text);
        lexer.index = index;
        lexer.readToken();
        return lexer;
    }

    /** Returns the index after the last character of the current token. */
    int getTokenEnd() {
        return index;
    }

    Kind getKind() {
        return kind;
    }

    /** Returns the unescaped text of the current name or pattern. */
    String getValue() {
        return value;
    }

    /** Returns whether the current token is {@code word}, which is a keyword only where no tag could stand. */
    boolean isWord(String word) {
        return kind == Kind.BARE_NAME && value.equalsIgnoreCase(word);
    }

    /** Returns a lexer at the next token, and leaves this one where it is. */
    Lexer peekToken() {
        return readAt(text, index);
    }

    /** Returns the comparison operator with which the current token starts, or null. Call it only where no name could stand. */
    @Nullable
    Operator findOperator() {
        for (Operator operator : OPERATORS) {
            if (text.startsWith(operator.getSymbol(), tokenStart)) {
                return operator;
            }
        }
        return null;
    }

    /** Reads the token that follows the {@code operator} with which the current one starts. */
    void skipOperator(Operator operator) {
        index = tokenStart + operator.getSymbol().length();
        readToken();
    }

    /** Returns the current token for an error message. */
    String describeToken() {
        if (kind == Kind.END) {
            return "the end of the expression";
        }
        return TagNames.describe(kind == Kind.QUOTED_NAME ? value : text.substring(tokenStart, index));
    }

    ExpressionException createError(String problem) {
        return new ExpressionException(problem, text, tokenStart, false);
    }

    ExpressionException createLimitError(String problem) {
        return new ExpressionException(problem, text, tokenStart, true);
    }

    void readToken() {
        while (index < text.length() && TagNames.isSpace(text.charAt(index))) {
            index++;
        }
        tokenStart = index;
        if (index == text.length()) {
            kind = Kind.END;
            return;
        }
        int first = text.codePointAt(index);
        if (first == '(' || first == ')' || first == ',') {
            kind = first == '(' ? Kind.OPEN : first == ')' ? Kind.CLOSE : Kind.COMMA;
            index++;
            return;
        }
        Operator operator = isBareCharacter(first) ? null : findOperator();
        if (operator != null) {
            kind = Kind.OPERATOR;
            index += operator.getSymbol().length();
            return;
        }
        if (first == '*' || isBareCharacter(first)) {
            readBareName();
        } else if (isQuote(first)) {
            readQuotedName((char) first);
        } else {
            throw createError(
                    "unexpected character " + TagNames.describe(Character.toString(first))
                            + "; the operators are AND, OR, XOR, NOT, <, <=, >, >=, == and !=, and a tag name with this character needs quotes");
        }
        if (index < text.length() && text.charAt(index) == '*') {
            index++;
            kind = Kind.PATTERN;
        }
    }

    private void readBareName() {
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (!isBareCharacter(codePoint)) {
                break;
            }
            index += Character.charCount(codePoint);
        }
        value = text.substring(tokenStart, index);
        kind = Objects.requireNonNullElse(findKeyword(value), Kind.BARE_NAME);
    }

    private void readQuotedName(char opening) {
        String family = DOUBLE_QUOTES.indexOf(opening) >= 0 ? DOUBLE_QUOTES : SINGLE_QUOTES;
        // Inside straight quotes, typographic ones are part of the name.
        String closingQuotes = opening == family.charAt(0) ? family.substring(0, 1) : family;
        StringBuilder name = new StringBuilder();
        for (index++; index < text.length(); index++) {
            char character = text.charAt(index);
            if (closingQuotes.indexOf(character) >= 0) {
                index++;
                value = name.toString();
                kind = Kind.QUOTED_NAME;
                return;
            }
            if (character == '\\' && index + 1 < text.length()) {
                character = text.charAt(++index);
                if (character != '\\' && !isQuote(character)) {
                    throw new ExpressionException(
                            "a backslash escapes only a quote or a backslash", text, index - 1, false);
                }
            }
            name.append(character);
        }
        throw createError("the quote " + opening + " is never closed");
    }

    static boolean isQuote(int codePoint) {
        return DOUBLE_QUOTES.indexOf(codePoint) >= 0 || SINGLE_QUOTES.indexOf(codePoint) >= 0;
    }

    /** Combining marks count as letters: decomposed accents and the vowels of Indic scripts need them. */
    static boolean isBareCharacter(int codePoint) {
        if (Character.isLetterOrDigit(codePoint) || "_:.-/=".indexOf(codePoint) >= 0) {
            return true;
        }
        int type = Character.getType(codePoint);
        return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
    }

    static @Nullable Kind findKeyword(String word) {
        return switch (word.toLowerCase(Locale.ROOT)) {
            case "and" -> Kind.AND;
            case "or" -> Kind.OR;
            case "xor" -> Kind.XOR;
            case "not" -> Kind.NOT;
            case "but" -> Kind.BUT;
            case "all" -> Kind.ALL;
            case "any" -> Kind.ANY;
            case "at_least" -> Kind.AT_LEAST;
            default -> null;
        };
    }
}

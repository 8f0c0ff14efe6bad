package io.orthant.server.ingest.format;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the string IDs from one generator have in common. Names that people choose have no shape.
 *
 * @param template for {@link Kind#NUMBERED}, the ID with a 0 for each number; for other kinds, empty
 * @param length for {@link Kind#HEXADECIMAL} and {@link Kind#TOKEN}; for other kinds, 0
 */
record IdShape(Kind kind, String template, int length) {
    private static final boolean[] HEXADECIMAL_CHARACTERS = listHexadecimalCharacters();

    enum Kind {
        EMAIL_ADDRESS,
        /** Fixed text around numbers of any length, such as {@code 17}, {@code user_17} or {@code GA1.2.17.4}. */
        NUMBERED,
        /** A UUID or a hash. */
        HEXADECIMAL,
        /** Other text of one length without spaces, such as a ULID. */
        TOKEN
    }

    /** Shorter IDs have one length by chance. */
    private static final int MIN_FIXED_LENGTH = 8;

    /** The IDs whose shapes are tried. */
    private static final int REFERENCE_COUNT = 7;

    /** Returns the shape that most of the distinct {@code userIds} have, or null if none has more than half of them. */
    static @Nullable IdShape findMajorityShape(List<String> userIds) {
        IdShape bestShape = null;
        long bestCount = userIds.size() / 2;
        for (int index = 0; index < userIds.size(); index += Math.ceilDiv(userIds.size(), REFERENCE_COUNT)) {
            for (IdShape shape : listShapes(userIds.get(index))) {
                long matchCount = userIds.stream().filter(shape::matches).count();
                if (matchCount > bestCount
                        || (matchCount == bestCount && bestShape != null && shape.isMoreStableThan(bestShape))) {
                    bestShape = shape;
                    bestCount = matchCount;
                }
            }
        }
        return bestShape;
    }

    /** A hexadecimal counter has letters later on, whereas a decimal one only gets longer. */
    private boolean isMoreStableThan(IdShape other) {
        return kind == Kind.HEXADECIMAL && other.kind == Kind.NUMBERED && !other.template.equals("0");
    }

    private static List<IdShape> listShapes(String userId) {
        if (userId.indexOf('@') > 0) {
            return List.of(new IdShape(Kind.EMAIL_ADDRESS, "", 0));
        }
        List<IdShape> shapes = new ArrayList<>();
        if (userId.chars().anyMatch(IdShape::isDigit)) {
            shapes.add(new IdShape(
                    Kind.NUMBERED, userId.substring(getSignLength(userId)).replaceAll("[0-9]+", "0"), 0));
            if (userId.length() >= MIN_FIXED_LENGTH) {
                shapes.add(new IdShape(isHexadecimal(userId) ? Kind.HEXADECIMAL : Kind.TOKEN, "", userId.length()));
            }
        }
        return shapes;
    }

    boolean matches(String userId) {
        return switch (kind) {
            case EMAIL_ADDRESS -> userId.indexOf('@') > 0;
            case NUMBERED -> matchesTemplate(userId);
            case HEXADECIMAL -> userId.length() == length && isHexadecimal(userId);
            case TOKEN -> userId.length() == length && userId.indexOf(' ') < 0;
        };
    }

    /** Completes "the IDs are". */
    String describe() {
        return switch (kind) {
            case EMAIL_ADDRESS -> "e-mail addresses";
            case NUMBERED -> template.equals("0") ? "numbers" : "of the form " + template.replace("0", "<number>");
            case HEXADECIMAL -> "hexadecimal with " + length + " characters";
            case TOKEN -> length + " characters long";
        };
    }

    private boolean matchesTemplate(String userId) {
        int templateIndex = 0;
        boolean isInNumber = false;
        for (int index = getSignLength(userId); index < userId.length(); index++) {
            char character = userId.charAt(index);
            boolean continuesNumber = isInNumber && isDigit(character);
            isInNumber = isDigit(character);
            if (!continuesNumber
                    && (templateIndex == template.length()
                            || template.charAt(templateIndex++) != (isInNumber ? '0' : character))) {
                return false;
            }
        }
        return templateIndex == template.length();
    }

    private static int getSignLength(String userId) {
        return userId.startsWith("-") || userId.startsWith("+") ? 1 : 0;
    }

    /** It has no branch per character, since digits and letters alternate at random. */
    static boolean isHexadecimal(String userId) {
        boolean isHexadecimal = true;
        for (int index = 0; index < userId.length(); index++) {
            isHexadecimal &= HEXADECIMAL_CHARACTERS[Math.min(userId.charAt(index), HEXADECIMAL_CHARACTERS.length - 1)];
        }
        return isHexadecimal;
    }

    private static boolean[] listHexadecimalCharacters() {
        boolean[] table = new boolean[128];
        for (int character = 0; character < table.length; character++) {
            table[character] = character == '-' || HexFormat.isHexDigit(character);
        }
        return table;
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }
}

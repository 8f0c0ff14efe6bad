package io.orthant.client.api;

/** An increment by the decimal {@code value} that was not applied, since the sum would be out of range. {@code userId} is text for integer IDs too. */
public record Overflow(String tag, String userId, String value) {
    /** Returns the element that stands for all overflows of {@code tag}, for a caller who may not read user IDs. */
    public static Overflow ofWithheld(String tag) {
        return new Overflow(tag, "", "0");
    }

    /** Returns whether this is a result of {@link #ofWithheld}. */
    public boolean withholdsPairs() {
        return userId.isEmpty();
    }

    public String describe() {
        return (withholdsPairs()
                        ? "at least one increment in tag \"" + tag
                                + "\" (only a token with the role export learns which)"
                        : "the increment of user " + userId + " in tag \"" + tag + "\" by " + value)
                + " was not applied, since the absolute value must stay below 10^12";
    }
}

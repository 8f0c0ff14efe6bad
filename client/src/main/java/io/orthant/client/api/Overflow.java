package io.orthant.client.api;

/** An increment by the decimal {@code value} that was not applied, since the sum would be out of range. {@code userId} is text for integer IDs too. */
public record Overflow(String tag, String userId, String value) {
    public String describe() {
        return "the increment of user " + userId + " in tag \"" + tag + "\" by " + value
                + " was not applied, since the absolute value must stay below 10^12";
    }
}

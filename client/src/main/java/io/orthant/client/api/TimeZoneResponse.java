package io.orthant.client.api;

/**
 * The cluster's time zone, and the current ISO date there.
 *
 * @param timeZone the ID of a {@link java.time.ZoneId}
 */
public record TimeZoneResponse(
        @Required String timeZone, @Required String today) {}

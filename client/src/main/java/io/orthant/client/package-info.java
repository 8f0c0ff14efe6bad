/** The Java client of an Orthant cluster. Start at {@link io.orthant.client.OrthantClient}. */
package io.orthant.client;

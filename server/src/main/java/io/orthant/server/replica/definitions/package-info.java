/** The named definitions and the time zone, of which every range stores a copy. See journal/definitions.md. */
package io.orthant.server.replica.definitions;

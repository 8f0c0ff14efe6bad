/** Strict parsing of JSON bodies and query strings into typed fields, with errors that name the field and the value. */
package io.orthant.server.http.parameter;

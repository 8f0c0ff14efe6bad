/** Certificates and TLS, API tokens and their roles, and the audit log. Nothing here knows about HTTP. */
package io.orthant.server.security;

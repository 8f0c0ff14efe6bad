/** Parses and validates the file formats of imports. The command line uses these classes too. */
package io.orthant.server.ingest.format;

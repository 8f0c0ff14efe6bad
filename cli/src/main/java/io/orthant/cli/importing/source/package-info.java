/** Finds and opens the input files of an import. */
package io.orthant.cli.importing.source;

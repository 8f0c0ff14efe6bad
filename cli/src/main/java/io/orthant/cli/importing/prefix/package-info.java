/** Replaces all tags of a prefix, in parts that each switch atomically; see journal/replace-prefix.md. */
package io.orthant.cli.importing.prefix;

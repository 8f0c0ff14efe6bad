/** The tag names of one node, and the local IDs under which its ranges store the tags. See docs/storage.md. */
package io.orthant.bitmap.names;

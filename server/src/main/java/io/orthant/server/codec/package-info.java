/** The binary encoding of records, for node-to-node messages and for records on disk. */
package io.orthant.server.codec;

/**
 * Online backup and restore through a directory that all nodes share. One node coordinates; the others write, verify or
 * restore one file per range in parallel. A backup exists once its manifest does.
 */
package io.orthant.server.backup;

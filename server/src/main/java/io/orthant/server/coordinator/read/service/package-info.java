/** The replica's side of the read protocol: attesting, evaluating on workers, and serving pinned versions. */
package io.orthant.server.coordinator.read.service;

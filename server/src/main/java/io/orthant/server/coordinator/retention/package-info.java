package io.orthant.server.coordinator.retention;

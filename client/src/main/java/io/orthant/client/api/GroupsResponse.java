package io.orthant.client.api;

import java.util.List;

/** All groups, by name. */
public record GroupsResponse(@Required List<Group> groups) {}

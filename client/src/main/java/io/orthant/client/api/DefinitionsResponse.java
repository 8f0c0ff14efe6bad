package io.orthant.client.api;

import java.util.List;

/** The definitions, sorted by name. */
public record DefinitionsResponse(@Required List<Definition> definitions) {}

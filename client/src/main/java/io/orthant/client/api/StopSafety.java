package io.orthant.client.api;

import java.util.List;

/** Whether every range keeps a majority if a node stops now, and otherwise why not. */
public record StopSafety(@Required boolean safe, List<String> reasons) {}

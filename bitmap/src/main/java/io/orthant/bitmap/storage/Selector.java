package io.orthant.bitmap.storage;

public interface Selector {}

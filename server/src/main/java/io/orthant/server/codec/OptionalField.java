package io.orthant.server.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a nullable component that other versions of its record may lack. A reader without it skips it, and a reader
 * with it gets null from a writer without it. Such components come last, in ascending order of their numbers.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface OptionalField {
    /** The field number, from 1 to 127. Never reuse the number of a removed field. */
    byte value();
}

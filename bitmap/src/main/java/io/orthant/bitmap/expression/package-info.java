/** The expression language: its syntax tree, its parser, and the rules for tag names. */
package io.orthant.bitmap.expression;

/**
 * The inner loops, on raw addresses of resident tags and of scratch memory. A <em>tile</em> is 65,536 consecutive rows.
 *
 * <p>Nothing here checks bounds or keeps memory alive. A caller keeps the owner of the memory retained until its last access.
 */
package io.orthant.bitmap.kernel;

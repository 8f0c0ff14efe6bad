/**
 * The inner loops over one chunk of 65,536 IDs, on raw addresses of mapped files and of per-thread scratch memory.
 *
 * <p>Nothing here checks bounds or keeps memory alive. A caller validates each extent once, and keeps the owner of the
 * memory reachable until its last access. Only {@code storage} and {@code evaluation} may use this package.
 */
package io.orthant.bitmap.kernel;

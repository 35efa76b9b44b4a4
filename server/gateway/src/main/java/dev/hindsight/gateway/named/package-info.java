/**
 * Queries that are stored under a name, and called with typed parameters.
 *
 * <p>A definition is one setting of the catalog, so a snapshot fixes it together with the data.
 * Each gateway keeps the definitions that it has read in a cache. Any thread may use these classes.
 */
@NullMarked
package dev.hindsight.gateway.named;

import org.jspecify.annotations.NullMarked;

/**
 * Reads and keeps the schemas and links by which queries are rewritten.
 *
 * <p>{@code Reasoner} gives a read its {@code Rules}. It reads them with ordinary queries, at the
 * read's snapshot and with its caller's rights, and keeps them for callers with the same rights.
 * Any fiber may call in.
 *
 * <p>Invariant: what is kept is used only where the result cache's proof shows that reading it
 * again would give the same.
 */
@NullMarked
package dev.hindsight.gateway.reasoning;

import org.jspecify.annotations.NullMarked;

/**
 * Reasoning and identity, by rewriting a shape into another of the same algebra.
 *
 * <p>{@code ShapeRewriter} replaces each triple pattern by the distinct union of the patterns that
 * entail it. {@code EntailedTriples} finds those from a {@code Schema}, and {@code MergedTriples}
 * spells each of them out for the aliases of an {@code Identity}. Nothing here reads data. Schemas
 * and identities are immutable, and any thread may call in.
 *
 * <p>Invariant: on the stored triples, the new shape has the solutions that the old one has on the
 * set of entailed triples.
 */
@NullMarked
package dev.hindsight.sparql.reasoning;

import org.jspecify.annotations.NullMarked;

/**
 * From SPARQL text to shapes and parameters.
 *
 * <p>Jena parses a query, {@code Translator} turns it into algebra and {@code Canonical} orders and
 * renames that. {@code TemplateCache} answers for text that differs from earlier text only in its
 * constants. Any thread may call in; the caches are bounded.
 *
 * <p>Invariant: whenever a fast path gives a result, the full parser would give the same one.
 */
@NullMarked
package dev.hindsight.sparql;

import org.jspecify.annotations.NullMarked;

/** Answers a repeated query from memory, when no write since can have changed its answer. */
@NullMarked
package dev.hindsight.query.cache;

import org.jspecify.annotations.NullMarked;

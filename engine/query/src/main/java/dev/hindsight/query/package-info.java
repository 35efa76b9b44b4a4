/**
 * What a gateway does with a parsed query. This package has the types that its parts share: {@code
 * plan} chooses how to run it, {@code run} runs it and fetches from the stores, {@code prune}
 * spares needless requests, and {@code cache} keeps answers.
 */
@NullMarked
package dev.hindsight.query;

import org.jspecify.annotations.NullMarked;

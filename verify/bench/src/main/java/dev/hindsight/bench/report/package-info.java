/**
 * Measurements that merge across threads and machines, and their text, JSON and SVG forms. Nothing
 * here is thread-safe: an object is handed over, never shared.
 */
@NullMarked
package dev.hindsight.bench.report;

import org.jspecify.annotations.NullMarked;

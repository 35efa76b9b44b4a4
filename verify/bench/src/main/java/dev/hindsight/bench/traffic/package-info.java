/**
 * What the driver sends: queries with their expected answers, and writes that leave those answers
 * unchanged. Any thread may draw queries; a write stream belongs to one event loop.
 */
@NullMarked
package dev.hindsight.bench.traffic;

import org.jspecify.annotations.NullMarked;

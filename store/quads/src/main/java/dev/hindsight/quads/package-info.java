/**
 * How quads are read and changed, whatever their format. Segments on disk and the compact tables of
 * a serving copy both implement it, and the engine knows neither.
 *
 * <p>A query reads a {@link dev.hindsight.quads.ShardView}, a commit is a {@link
 * dev.hindsight.quads.ShardChange}, and a copy is built from a {@link
 * dev.hindsight.quads.QuadSource}.
 */
@NullMarked
package dev.hindsight.quads;

import org.jspecify.annotations.NullMarked;

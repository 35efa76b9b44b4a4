/**
 * Seeded graphs of any size that are never held in memory. A graph is a random lift of a base graph
 * of about a million edges: it has many copies (units) of each base entity, and a base edge with
 * shift k joins each unit u to unit u + k. Neighbours in both directions therefore cost an array
 * lookup, and degrees do not change with size. Schemas and graphs are immutable once built, and any
 * thread may read them.
 */
@NullMarked
package dev.hindsight.bench.graph;

import org.jspecify.annotations.NullMarked;

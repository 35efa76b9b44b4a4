package dev.hindsight.compact;

import dev.hindsight.compact.terms.TermIds;
import dev.hindsight.quads.QuadSource;
import java.util.BitSet;

/**
 * A part, with what its terms and graphs are called in the tables.
 *
 * @param sources by the number of a graph
 * @param listed the numbers of the graphs whose subjects go in the table of graphs
 */
record NumberedPart(QuadSource quads, TermIds ids, int[] sources, BitSet listed) {}

package dev.hindsight.ledger;

import dev.hindsight.catalog.Digests;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A Bloom filter of graphs, in which a name and its digest count alike. For one thread. */
public final class NameFilter {
  private static final int PROBES = 3;

  private final int magnitude;
  private final BitSet bits;

  /** An empty one whose number of bits is this power of two. */
  public NameFilter(int magnitude) {
    this(magnitude, new BitSet());
  }

  private NameFilter(int magnitude, BitSet bits) {
    this.magnitude = magnitude;
    this.bits = bits;
  }

  public void add(Term graph) {
    bitsOf(graph).forEach(bits::set);
  }

  public boolean mayHave(Term graph) {
    return bitsOf(graph).allMatch(bits::get);
  }

  /** A copy with fewer bits, which errs more often. */
  public NameFilter foldedTo(int smaller) {
    NameFilter folded = new NameFilter(smaller);
    bits.stream().map(folded::within).forEach(folded.bits::set);
    return folded;
  }

  private IntStream bitsOf(Term graph) {
    long hash = Digests.hashOf(graph);
    return IntStream.range(0, PROBES)
        .map(probe -> within((int) (hash + probe * (hash >>> 32 | 1))));
  }

  private int within(int bit) {
    return bit & ((1 << magnitude) - 1);
  }

  public void encode(Encoder out) {
    out.number(magnitude).bytes(bits.toByteArray());
  }

  public static NameFilter decode(Decoder in) {
    return new NameFilter(in.below(Integer.SIZE - 1), BitSet.valueOf(in.bytes()));
  }
}

package dev.hindsight.bench.graph;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/** Triples of one store, which are generated as they are written. */
public interface Part {
  String storeName();

  /** Writes the triples as N-Triples, tells how many each write holds, and returns their number. */
  long writeTo(OutputStream out, LongConsumer progress) throws IOException;
}

package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Divides graphs or predicates among records or messages. */
final class NameBatches {
  private NameBatches() {}

  /** The names of a batch take at most so many bytes, unless it has just one. */
  static <T> List<List<T>> of(List<T> all, Function<T, Term> name, long mostBytes) {
    List<List<T>> batches = new ArrayList<>();
    long bytes = mostBytes;
    for (T each : all) {
      long own = Catalog.bytes(name.apply(each));
      bytes += own;
      if (bytes > mostBytes) {
        batches.add(new ArrayList<>());
        bytes = own;
      }
      batches.getLast().add(each);
    }
    return batches;
  }
}

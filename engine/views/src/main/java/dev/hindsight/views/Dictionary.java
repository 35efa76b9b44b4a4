package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Magnitude;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the terms of one view, and knows their {@link Magnitude}s. It only grows. For any thread.
 */
final class Dictionary {
  private final TermTable terms = new TermTable();
  private volatile double[] values = {Double.NaN};
  private volatile byte[] scales = {Magnitude.NO_SCALE};
  private volatile long bytes;

  int intern(@Nullable Term term, Growth growth) {
    return term == null ? Terms.UNBOUND : intern(term.bytes(), 0, term.bytes().length, growth);
  }

  synchronized int intern(byte[] array, int offset, int length, Growth growth) {
    int known = terms.find(array, offset, length);
    if (known != Terms.UNBOUND) {
      return known;
    }
    long before = bytes;
    long copied = terms.bytesToGrow(1, length);
    growth.borrow(copied);
    Magnitude magnitude =
        Magnitude.of(Term.wrap(Arrays.copyOfRange(array, offset, offset + length)));
    int id = terms.intern(array, offset, length);
    if (id == values.length) {
      values = Arrays.copyOf(values, 2 * id);
      scales = Arrays.copyOf(scales, 2 * id);
    }
    values[id] = magnitude.value();
    scales[id] = (byte) magnitude.scale();
    bytes = terms.bytesHeld() + 9L * values.length;
    growth.borrow(-copied);
    growth.keep(bytes - before);
    return id;
  }

  synchronized @Nullable Term term(int id) {
    return id == Terms.UNBOUND ? null : terms.term(id);
  }

  int scale(int id) {
    return scales[id];
  }

  double value(int id) {
    return values[id];
  }

  /** NaN for any term but a number. */
  double number(int id) {
    return scale(id) == Magnitude.NUMBERS ? value(id) : Double.NaN;
  }

  long bytes() {
    return bytes;
  }
}

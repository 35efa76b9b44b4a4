package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** A superset of some terms' {@code Term.namespace} values. Past a cap it becomes {@link #ANY}. */
public final class Namespaces {
  public static final int CAP = 32;
  public static final Namespaces NONE = new Namespaces(new int[0]);
  public static final Namespaces ANY = new Namespaces(new int[0]);

  private final int[] sorted;

  private Namespaces(int[] sorted) {
    this.sorted = sorted;
  }

  public static Namespaces of(int... namespaces) {
    int[] sorted = namespaces.clone();
    Arrays.sort(sorted);
    int count = 0;
    for (int namespace : sorted) {
      if (count == 0 || sorted[count - 1] != namespace) {
        sorted[count++] = namespace;
      }
    }
    return count > CAP ? ANY : new Namespaces(Arrays.copyOf(sorted, count));
  }

  public boolean contains(int namespace) {
    return this == ANY || Arrays.binarySearch(sorted, namespace) >= 0;
  }

  public boolean containsAll(Namespaces other) {
    return union(other) == this;
  }

  /** Whether a term could be in it whose namespace passes a test. */
  public boolean anyMatch(IntPredicate test) {
    return this == ANY || Arrays.stream(sorted).anyMatch(test);
  }

  public boolean isEmpty() {
    return this != ANY && sorted.length == 0;
  }

  /** Whether a term could be in both. */
  public boolean intersects(Namespaces other) {
    for (int namespace : sorted) {
      if (other.contains(namespace)) {
        return true;
      }
    }
    return this == ANY && !other.isEmpty();
  }

  /** Returns this very object if the other adds nothing. */
  public Namespaces union(Namespaces other) {
    if (other == ANY) {
      return ANY;
    }
    for (int namespace : other.sorted) {
      if (!contains(namespace)) {
        return sorted.length == 0 ? other : merged(other);
      }
    }
    return this;
  }

  private Namespaces merged(Namespaces other) {
    int[] both = Arrays.copyOf(sorted, sorted.length + other.sorted.length);
    System.arraycopy(other.sorted, 0, both, sorted.length, other.sorted.length);
    return of(both);
  }

  /** No less than it takes when encoded. */
  long bytes() {
    return 2 + 5L * sorted.length;
  }

  public void encode(Encoder out) {
    out.bool(this == ANY).ints(sorted);
  }

  public static Namespaces decode(Decoder in) {
    boolean any = in.bool();
    int[] namespaces = in.ints();
    return any ? ANY : of(namespaces);
  }
}

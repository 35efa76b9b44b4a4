package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** An immutable set of small numbers: variables, or the items of a block. */
final class Slots {
  private static final long[] NO_WORDS = {};
  static final Slots NONE = new Slots(0, NO_WORDS);

  /** The numbers below 64, which are all that most queries have. */
  private final long low;

  /** The rest. The last word is never zero. */
  private final long[] high;

  private Slots(long low, long[] high) {
    int length = high.length;
    while (length > 0 && high[length - 1] == 0) {
      length--;
    }
    this.low = low;
    this.high = length == high.length ? high : Arrays.copyOf(high, length);
  }

  static Slots of(Collection<Integer> slots) {
    BitSet bits = new BitSet();
    slots.forEach(bits::set);
    long[] words = bits.toLongArray();
    return words.length == 0
        ? NONE
        : new Slots(words[0], Arrays.copyOfRange(words, 1, words.length));
  }

  /** The variables among some operands. */
  static Slots of(@Nullable Operand... operands) {
    Slots slots = NONE;
    for (Operand operand : operands) {
      if (operand instanceof Operand.Variable(int slot)) {
        slots = slots.with(slot);
      }
    }
    return slots;
  }

  Slots with(int slot) {
    if (slot < Long.SIZE) {
      return new Slots(low | 1L << slot, high);
    }
    long[] more = Arrays.copyOf(high, Math.max(high.length, slot / Long.SIZE));
    more[slot / Long.SIZE - 1] |= 1L << slot;
    return new Slots(low, more);
  }

  Slots plus(Slots other) {
    return containsAll(other) ? this : new Slots(low | other.low, high(other, (a, b) -> a | b));
  }

  Slots minus(Slots other) {
    return new Slots(low & ~other.low, high(other, (a, b) -> a & ~b));
  }

  Slots and(Slots other) {
    return new Slots(low & other.low, high(other, (a, b) -> a & b));
  }

  private long[] high(Slots other, LongBinaryOperator operator) {
    if (high.length == 0 && other.high.length == 0) {
      return NO_WORDS;
    }
    long[] words = new long[Math.max(high.length, other.high.length)];
    Arrays.setAll(words, i -> operator.applyAsLong(word(i + 1), other.word(i + 1)));
    return words;
  }

  boolean has(int slot) {
    return (word(slot / Long.SIZE) >>> slot & 1) != 0;
  }

  boolean has(@Nullable Operand operand) {
    return operand instanceof Operand.Variable(int slot) && has(slot);
  }

  boolean containsAll(Slots other) {
    for (int i = 0; i <= other.high.length; i++) {
      if ((other.word(i) & ~word(i)) != 0) {
        return false;
      }
    }
    return true;
  }

  boolean meets(Slots other) {
    for (int i = 0; i <= high.length; i++) {
      if ((word(i) & other.word(i)) != 0) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return low == 0 && high.length == 0;
  }

  int size() {
    int size = Long.bitCount(low);
    for (long word : high) {
      size += Long.bitCount(word);
    }
    return size;
  }

  int[] toArray() {
    int[] slots = new int[size()];
    int at = 0;
    for (int i = 0; i <= high.length; i++) {
      for (long rest = word(i); rest != 0; rest &= rest - 1) {
        slots[at++] = i * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    return slots;
  }

  /** The set itself as a mask if all are below 64, and otherwise a hash of it. */
  long fingerprint() {
    long folded = 0;
    for (int i = high.length; i >= 0; i--) {
      folded = folded * 0x9E3779B97F4A7C15L + word(i);
    }
    return folded;
  }

  private long word(int index) {
    return index == 0 ? low : index <= high.length ? high[index - 1] : 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slots slots && low == slots.low && Arrays.equals(high, slots.high);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(low) + Arrays.hashCode(high);
  }
}

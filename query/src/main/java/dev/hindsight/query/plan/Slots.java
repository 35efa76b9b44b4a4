package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** An immutable set of small numbers: variables, or the items of a block. */
final class Slots {
  static final Slots NONE = new Slots(new long[0]);

  /** The last word is never zero. */
  private final long[] words;

  private Slots(long[] words) {
    int length = words.length;
    while (length > 0 && words[length - 1] == 0) {
      length--;
    }
    this.words = length == words.length ? words : Arrays.copyOf(words, length);
  }

  static Slots of(Collection<Integer> slots) {
    BitSet bits = new BitSet();
    slots.forEach(bits::set);
    return new Slots(bits.toLongArray());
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
    long[] more = Arrays.copyOf(words, Math.max(words.length, slot / Long.SIZE + 1));
    more[slot / Long.SIZE] |= 1L << slot;
    return new Slots(more);
  }

  Slots plus(Slots other) {
    if (containsAll(other)) {
      return this;
    }
    long[] both = Arrays.copyOf(words, Math.max(words.length, other.words.length));
    for (int i = 0; i < other.words.length; i++) {
      both[i] |= other.words[i];
    }
    return new Slots(both);
  }

  Slots minus(Slots other) {
    long[] rest = words.clone();
    for (int i = 0; i < rest.length; i++) {
      rest[i] &= ~other.word(i);
    }
    return new Slots(rest);
  }

  Slots and(Slots other) {
    long[] common = words.clone();
    for (int i = 0; i < common.length; i++) {
      common[i] &= other.word(i);
    }
    return new Slots(common);
  }

  boolean has(int slot) {
    return (word(slot / Long.SIZE) >>> slot & 1) != 0;
  }

  boolean has(@Nullable Operand operand) {
    return operand instanceof Operand.Variable(int slot) && has(slot);
  }

  boolean containsAll(Slots other) {
    for (int i = 0; i < other.words.length; i++) {
      if ((other.words[i] & ~word(i)) != 0) {
        return false;
      }
    }
    return true;
  }

  boolean meets(Slots other) {
    for (int i = 0; i < words.length; i++) {
      if ((words[i] & other.word(i)) != 0) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return words.length == 0;
  }

  int size() {
    int size = 0;
    for (long word : words) {
      size += Long.bitCount(word);
    }
    return size;
  }

  int[] toArray() {
    int[] slots = new int[size()];
    int at = 0;
    for (int i = 0; i < words.length; i++) {
      for (long rest = words[i]; rest != 0; rest &= rest - 1) {
        slots[at++] = i * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    return slots;
  }

  /** The set itself as a mask if all are below 64, and otherwise a hash of it. */
  long fingerprint() {
    long folded = 0;
    for (int i = words.length - 1; i >= 0; i--) {
      folded = folded * 0x9E3779B97F4A7C15L + words[i];
    }
    return folded;
  }

  private long word(int index) {
    return index < words.length ? words[index] : 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slots slots && Arrays.equals(words, slots.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}

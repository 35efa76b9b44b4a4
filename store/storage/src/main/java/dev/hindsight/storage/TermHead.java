package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.Arrays;

/**
 * A term of a dictionary, of which only the start is in memory if it is long. A merge stands on a
 * term of each of its segments, and could not hold them all whole.
 */
final class TermHead {
  static final int MOST_BYTES = 64 << 10;

  /** The whole term, unless that has more than {@link #MOST_BYTES}. */
  final Slice head = new Slice();

  int length;

  /** Where a long term would start in the file, if it shared nothing with another. */
  long origin;

  private final SegmentBytes file;

  TermHead(SegmentBytes file) {
    this.file = file;
  }

  /** The whole term, in the given slice if it is long. */
  Slice whole(Slice spare) {
    if (length <= MOST_BYTES) {
      return head;
    }
    copy(0, spare.reserve(length), length);
    return spare;
  }

  /** -1 past the end. */
  int byteAt(int at) {
    if (at >= length) {
      return -1;
    }
    return at < MOST_BYTES
        ? Byte.toUnsignedInt(head.array()[at])
        : (int) file.getLong(origin + at) & 0xFF;
  }

  /** Where two terms that agree before some place first differ, or -1. */
  int mismatch(TermHead other, int from) {
    if (length <= MOST_BYTES && other.length <= MOST_BYTES) {
      int at = Arrays.mismatch(head.array(), from, length, other.head.array(), from, other.length);
      return at < 0 ? at : from + at;
    }
    int common = Math.min(length, other.length);
    byte[] own = new byte[Math.min(MOST_BYTES, common - from)];
    byte[] theirs = new byte[own.length];
    for (int place = from; place < common; place += own.length) {
      int count = Math.min(own.length, common - place);
      copy(place, own, count);
      other.copy(place, theirs, count);
      int at = Arrays.mismatch(own, 0, count, theirs, 0, count);
      if (at >= 0) {
        return place + at;
      }
    }
    return length == other.length ? -1 : common;
  }

  int compareTo(Slice other) {
    int end = other.offset() + Math.min(other.length(), MOST_BYTES);
    int order =
        Arrays.compareUnsigned(head.array(), 0, head.length(), other.array(), other.offset(), end);
    return order != 0
        ? order
        : compareRest(file, origin, length, other.array(), other.offset(), other.length());
  }

  /** Compares a term in a file with one that agrees with its head. */
  static int compareRest(
      SegmentBytes file, long origin, int length, byte[] other, int offset, int otherLength) {
    int common = Math.min(length, otherLength);
    if (common > MOST_BYTES) {
      byte[] piece = new byte[MOST_BYTES];
      for (int place = MOST_BYTES; place < common; place += MOST_BYTES) {
        int count = Math.min(MOST_BYTES, common - place);
        file.copy(origin + place, piece, 0, count);
        int order =
            Arrays.compareUnsigned(piece, 0, count, other, offset + place, offset + place + count);
        if (order != 0) {
          return order;
        }
      }
    }
    return Integer.compare(length, otherLength);
  }

  private void copy(int from, byte[] into, int count) {
    int near = Math.clamp(head.length() - from, 0, count);
    if (near > 0) {
      System.arraycopy(head.array(), from, into, 0, near);
    }
    if (near < count) {
      file.copy(origin + from + near, into, near, count - near);
    }
  }
}

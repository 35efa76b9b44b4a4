package dev.hindsight.operators;

/**
 * Terms that differ only in their last three digits, or in all of them if they end in fewer. Most
 * IRIs, numbers and dates belong to such a series. A member is given exactly by the series' first
 * term, in which those digits are 0, and by its own number.
 *
 * <p>A <em>code</em> is an int with an index of the series above the member's number.
 */
final class Series {
  static final int NUMBER_BITS = 10;
  static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  /** A longer term is in no series. */
  static final int MOST_BYTES = 160;

  private static final int[] SIZES = {1, 10, 100, 1000};

  private Series() {}

  /** How many of an encoded term's last bytes make its number. With 0 it is in no series. */
  static int digits(byte[] array, int offset, int length) {
    int most = length > MOST_BYTES ? 0 : Math.min(SIZES.length - 1, length - 1);
    int digits = 0;
    while (digits < most && isDigit(array[offset + length - 1 - digits])) {
      digits++;
    }
    return digits;
  }

  private static boolean isDigit(byte letter) {
    return letter >= '0' && letter <= '9';
  }

  /** How many terms a series has. */
  static int size(int digits) {
    return SIZES[digits];
  }

  /** The number of the term that ends before an index. */
  static int number(byte[] array, int end, int digits) {
    int number = 0;
    for (int at = end - digits; at < end; at++) {
      number = 10 * number + array[at] - '0';
    }
    return number;
  }

  /** Turns the term that ends before an index into another member of its series. */
  static void spell(byte[] array, int end, int digits, int number) {
    for (int at = end - 1, rest = number; at >= end - digits; at--, rest /= 10) {
      array[at] = (byte) ('0' + rest % 10);
    }
  }
}

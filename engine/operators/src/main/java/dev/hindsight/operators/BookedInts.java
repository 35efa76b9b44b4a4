package dev.hindsight.operators;

import java.util.Arrays;

/** A list of ints that books its room before it grows. Places past its end read as 0. */
final class BookedInts {
  private static final int[] EMPTY = {};

  private final Booking booking;
  private int[] values = EMPTY;
  private int size;

  /** The memory of some lists, which is given back together. */
  static final class Booking implements AutoCloseable {
    final Run run;
    private long bytes;

    Booking(Run run) {
      this.run = run;
    }

    BookedInts list() {
      return new BookedInts(this);
    }

    int[] array(int length) {
      reserve((long) Integer.BYTES * length);
      return new int[length];
    }

    void reserve(long more) {
      bytes += more;
      run.reserve(more);
    }

    @Override
    public void close() {
      run.release(bytes);
      bytes = 0;
    }
  }

  private BookedInts(Booking booking) {
    this.booking = booking;
  }

  int size() {
    return size;
  }

  int get(int index) {
    return index < size ? values[index] : 0;
  }

  void add(int value) {
    makeRoom(size + 1);
    values[size++] = value;
  }

  void addAll(int[] more, int count) {
    makeRoom(size + count);
    System.arraycopy(more, 0, values, size, count);
    size += count;
  }

  void set(int index, int value) {
    if (index >= size) {
      makeRoom(index + 1);
      Arrays.fill(values, size, index, 0);
      size = index + 1;
    }
    values[index] = value;
  }

  void truncate(int length) {
    size = length;
  }

  private void makeRoom(int length) {
    if (length > values.length) {
      int room = Math.max(Math.max(16, length), values.length + values.length / 2);
      booking.reserve((long) Integer.BYTES * (room - values.length));
      values = Arrays.copyOf(values, room);
    }
  }
}

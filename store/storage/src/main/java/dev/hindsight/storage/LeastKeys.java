package dev.hindsight.storage;

import dev.hindsight.storage.DegreeList.TermDegree;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the terms that have the least keys, in a heap without objects whose root is the next to go.
 * Of two with one key, that with the greater hash goes first. A newcomer needs a lesser key.
 */
final class LeastKeys {
  /** A key, a hash and a degree. */
  private static final int WIDTH = 3;

  private final int limit;
  private long[] heap = new long[4 * WIDTH];
  private int size;

  LeastKeys(int limit) {
    this.limit = limit;
  }

  void offer(long key, long hash, long degree) {
    if (size < limit) {
      rise(key, hash, degree);
    } else if (key < heap[0]) {
      sink(key, hash, degree);
    }
  }

  private void rise(long key, long hash, long degree) {
    if (size * WIDTH == heap.length) {
      heap = Arrays.copyOf(heap, 2 * heap.length);
    }
    int at = size++;
    for (; at > 0 && !exceeds((at - 1) / 2, key, hash); at = (at - 1) / 2) {
      move((at - 1) / 2, at);
    }
    set(at, key, hash, degree);
  }

  private void sink(long key, long hash, long degree) {
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && exceeds(child + 1, heap[child * WIDTH], heap[child * WIDTH + 1])) {
        child++;
      }
      if (!exceeds(child, key, hash)) {
        break;
      }
      move(child, at);
      at = child;
    }
    set(at, key, hash, degree);
  }

  private boolean exceeds(int at, long key, long hash) {
    long own = heap[at * WIDTH];
    return own > key || (own == key && heap[at * WIDTH + 1] > hash);
  }

  private void move(int from, int to) {
    set(to, heap[from * WIDTH], heap[from * WIDTH + 1], heap[from * WIDTH + 2]);
  }

  private void set(int at, long key, long hash, long degree) {
    heap[at * WIDTH] = key;
    heap[at * WIDTH + 1] = hash;
    heap[at * WIDTH + 2] = degree;
  }

  /** In no order. */
  List<TermDegree> terms() {
    return IntStream.range(0, size)
        .mapToObj(at -> new TermDegree(heap[at * WIDTH + 1], heap[at * WIDTH + 2]))
        .toList();
  }
}

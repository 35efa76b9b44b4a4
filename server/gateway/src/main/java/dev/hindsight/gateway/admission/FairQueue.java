package dev.hindsight.gateway.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Those who wait in a lane. Their clients take turns, and share the room equally. */
final class FairQueue<T> {
  private final LinkedHashMap<Object, ArrayDeque<T>> byClient = new LinkedHashMap<>();
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(Object client, T waiter) {
    byClient.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(waiter);
    size++;
  }

  void remove(Object client, T waiter) {
    ArrayDeque<T> own = requireNonNull(byClient.get(client));
    own.remove(waiter);
    size--;
    if (own.isEmpty()) {
      byClient.remove(client);
    }
  }

  T next() {
    return byClient.firstEntry().getValue().element();
  }

  T takeNext() {
    Map.Entry<Object, ArrayDeque<T>> turn = byClient.pollFirstEntry();
    T next = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      byClient.putLast(turn.getKey(), turn.getValue());
    }
    size--;
    return next;
  }

  Stream<T> all() {
    return byClient.values().stream().flatMap(ArrayDeque::stream);
  }

  /** All, in the order that they would start in. */
  List<T> inTurn() {
    FairQueue<T> copy = new FairQueue<>();
    byClient.forEach((client, own) -> own.forEach(waiter -> copy.add(client, waiter)));
    return Stream.generate(copy::takeNext).limit(size).toList();
  }

  /** How many would start before this client's next. */
  int aheadOf(Object client) {
    ArrayDeque<T> own = byClient.get(client);
    int turns = own == null ? 1 : own.size() + 1;
    return byClient.values().stream().mapToInt(each -> Math.min(each.size(), turns)).sum();
  }

  boolean hasRoom(Object client, long room) {
    ArrayDeque<T> own = byClient.get(client);
    // A newcomer waits for one turn of each other client, however long their queues are.
    return own == null ? byClient.size() < room : own.size() < room / byClient.size();
  }
}

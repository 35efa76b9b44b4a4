package dev.hindsight.faults.model;

import java.util.List;
import java.util.stream.IntStream;

/** Which of a run's first stores holds what. A place is any number, and wraps around. */
public record Homes(List<String> stores) {
  private static final int MOST_HIDDEN = 3;
  static final int OF_LABELS = 0;

  /** An entry's triples go to different stores, and every fifth topic triple to two. */
  static List<Integer> ofTopic(long entry) {
    return Entries.topicCopies(entry) == 2 ? List.of(0, 1) : List.of((int) (entry % 2));
  }

  static int ofSource(long entry) {
    return 1 + (int) (entry % 2);
  }

  static int ofNote(long entry) {
    return 2 + (int) (entry % 2);
  }

  public String store(int place) {
    return stores.get(place % stores.size());
  }

  /** The masks of stores that a token may lack. The first is 0, and each leaves it some store. */
  public List<Integer> hiddenMasks() {
    return IntStream.range(0, (1 << Math.min(MOST_HIDDEN, stores.size())) - 1).boxed().toList();
  }

  boolean shows(int hidden, int place) {
    return (hidden >> (place % stores.size()) & 1) == 0;
  }

  public List<String> shown(int hidden) {
    return IntStream.range(0, stores.size())
        .filter(place -> shows(hidden, place))
        .mapToObj(stores::get)
        .toList();
  }

  /** Those that hold parts of entries. */
  public List<String> ofEntries() {
    return stores.stream().limit(ofNote(1) + 1L).toList();
  }
}

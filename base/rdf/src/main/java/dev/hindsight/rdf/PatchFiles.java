package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a request's patches apply. It is that of their arrival, but an archive's go by
 * their numbers, and a patch always follows the one that its {@code H prev} names.
 */
final class PatchFiles {
  private static final class File {
    final String name;
    final long firstRow;
    long rows;
    @Nullable String previous;

    File(String name, long firstRow) {
      this.name = name;
      this.firstRow = firstRow;
    }

    /**
     * Its name without the words at its end, which tell no order: 7-delete may precede 7-add. A
     * single letter counts on.
     */
    String number(UnaryOperator<String> words) {
      return words
          .apply(name)
          .replaceFirst(
              "(?<=\\d)("
                  + NameWords.NAMED
                  + "?+(?:\\P{Alnum}\\p{Alpha}(?!\\p{Alnum}))?+)\\P{Alnum}\\D*$",
              "$1");
    }
  }

  private final List<File> files = new ArrayList<>();
  private final Map<String, File> byId = new HashMap<>();
  private long rows;

  void begin(String name) {
    files.add(new File(Syntax.stemOf(name), rows));
  }

  /** The rows of all files so far. */
  long rows() {
    return rows;
  }

  /** Counts a row of the current file, and gives its number. */
  long nextRow() {
    files.getLast().rows++;
    return rows++;
  }

  /** Takes a header of the current file, and says whether it is kept. */
  boolean header(String name, String value) {
    File current = files.getLast();
    if (name.equalsIgnoreCase("id")) {
      return byId.putIfAbsent(value, current) == null;
    }
    boolean links =
        current.previous == null
            && (name.equalsIgnoreCase("prev") || name.equalsIgnoreCase("previous"));
    if (links) {
      current.previous = value;
    }
    return links;
  }

  /**
   * Sorts the numbered ones of the last so many files, which were an archive's. Says false if their
   * order is unclear.
   */
  boolean sortLast(int count) {
    List<File> archived = files.subList(files.size() - count, files.size());
    String shared =
        StringUtils.getCommonPrefix(
            archived.stream().map(file -> file.name).toArray(String[]::new));
    int folder = shared.lastIndexOf('/') + 1;
    Predicate<File> isNumbered = file -> file.name.substring(folder).matches("(?s).*\\d.*");
    List<File> numbered = new ArrayList<>(archived.stream().filter(isNumbered).toList());
    List<String> names = numbered.stream().map(file -> file.name).toList();
    UnaryOperator<String> words = NameWords.of(names);
    Optional<Comparator<String>> order = NameOrder.of(names);
    order.ifPresent(
        byName -> numbered.sort(Comparator.comparing(file -> file.number(words), byName)));
    Iterator<File> sorted = numbered.iterator();
    archived.replaceAll(file -> isNumbered.test(file) ? sorted.next() : file);
    return order.isPresent();
  }

  /** From a row's number to its place in the order. */
  LongUnaryOperator places() {
    NavigableMap<Long, Long> shifts = new TreeMap<>();
    Set<File> placed = new HashSet<>();
    long next = 0;
    for (File file : files) {
      Deque<File> chain = new ArrayDeque<>();
      for (File each = file; each != null && placed.add(each); each = byId.get(each.previous)) {
        chain.push(each);
      }
      for (File each : chain) {
        if (each.rows > 0) {
          shifts.put(each.firstRow, next - each.firstRow);
          next += each.rows;
        }
      }
    }
    return row -> row + requireNonNull(shifts.floorEntry(row)).getValue();
  }
}

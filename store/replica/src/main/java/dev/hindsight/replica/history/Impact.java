package dev.hindsight.replica.history;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.BulkMark;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How much a large write really changed. A gateway knows only how many quads it sends, and a file
 * that is loaded again changes none. Such a write must not push out the state before a real one.
 */
public enum Impact {
  /** It changed too little to be a bulk write. */
  MINOR,

  /** It replaced a graph or a store, and changed something, but as little. */
  SMALL,
  /** Not all of its store's shards have told what it changed. */
  UNSURE,

  BULK;

  /** The mark that says how many quads were changed in a range of keys. */
  private static final Pattern COUNT =
      Pattern.compile("changed-(\\d{1,10})-(\\d{1,10})-(\\d{1,10})");

  /** The mark of a write that has replaced a graph or a store. */
  private static final String REPLACED = "replaced";

  /** The name of the empty file that marks a kept state. One with no mark is {@link #BULK}. */
  public String mark() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Impact marked(Predicate<String> hasFile) {
    return Stream.of(UNSURE, MINOR, SMALL)
        .filter(each -> hasFile.test(each.mark()))
        .findFirst()
        .orElse(BULK);
  }

  /** Adds up the counts among the marks that some shards have given one write. */
  static Impact ofCounts(Set<String> marks) {
    long keys = 0;
    long changed = 0;
    Set<String> ranges = new HashSet<>();
    for (String mark : marks) {
      Matcher count = COUNT.matcher(mark);
      if (count.matches() && ranges.add(count.group(1))) {
        keys += Long.parseLong(count.group(2)) - Long.parseLong(count.group(1));
        changed += Long.parseLong(count.group(3));
      }
    }
    if (changed >= Write.LEAST_BULK_QUADS) {
      return BULK;
    }
    if (keys != Shard.KEY_COUNT) {
      return UNSURE;
    }
    return changed > 0 && marks.contains(REPLACED) ? SMALL : MINOR;
  }

  /**
   * Compares a shard before and after a change, until enough has been found, and gives the marks
   * that say so, with the count last. It blocks.
   */
  static List<String> measure(
      Shard shard,
      ShardChange change,
      BulkMark mark,
      ShardView before,
      ShardView after,
      BooleanSupplier stopped)
      throws IOException {
    Difference difference = new Difference(before, after, stopped);
    boolean isPlain = outnumbers(change, before);
    if (!isPlain) {
      difference.compare(change);
    }
    if (stopped.getAsBoolean()) {
      throw new InterruptedIOException("the replica is stopping");
    }
    int changed = isPlain ? Write.LEAST_BULK_QUADS : difference.changed.size();
    String count = "changed-" + shard.fromKey() + "-" + shard.toKey() + "-" + changed;
    return change.clearedGraphs().isEmpty() && mark.replaced() == null
        ? List.of(count)
        : List.of(REPLACED, count);
  }

  /** Whether its first file has a bulk more quads than the shard had, as a first load has. */
  private static boolean outnumbers(ShardChange change, ShardView before) throws IOException {
    if (change.addedSegments().isEmpty()) {
      return false;
    }
    List<Term> all = List.of(ShardChange.EVERY_GRAPH);
    try (ShardView segment = FrozenSegments.ofFile(change.addedSegments().getFirst())) {
      ShardView.Cursor quads = QuadScan.seek(segment, all);
      long needed = QuadScan.seek(before, all).estimate() + Write.LEAST_BULK_QUADS;
      return quads.estimate() >= needed && quads.skipAll() >= needed;
    }
  }

  /** Collects the quads that only one of two views has. */
  private static final class Difference {
    /** A quad, by its ids in the view that has it. */
    private record Changed(boolean added, List<Integer> ids) {}

    final Set<Changed> changed = new HashSet<>();
    private final Finder before;
    private final Finder after;
    private final BooleanSupplier stopped;

    Difference(ShardView before, ShardView after, BooleanSupplier stopped) {
      this.before = new Finder(before);
      this.after = new Finder(after);
      this.stopped = stopped;
    }

    void compare(ShardChange change) throws IOException {
      if (!change.clearedGraphs().isEmpty()) {
        compare(new QuadScan(before.view, change.clearedGraphs()));
      }
      Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
      Stream.concat(change.deletes().stream(), change.inserts().stream())
          .takeWhile(_ -> goesOn())
          .forEach(
              quad -> {
                quad.copyTo(terms);
                compare(terms);
              });
      for (List<Path> files : List.of(change.subtractedSegments(), change.addedSegments())) {
        for (int i = 0; i < files.size() && goesOn(); i++) {
          try (ShardView segment = FrozenSegments.ofFile(files.get(i))) {
            compare(new QuadScan(segment, List.of(ShardChange.EVERY_GRAPH)));
          }
        }
      }
    }

    private void compare(QuadScan scan) {
      while (goesOn() && scan.advance()) {
        compare(scan.terms);
      }
    }

    private void compare(Slice[] terms) {
      boolean added = after.finds(terms);
      if (added != before.finds(terms)) {
        changed.add(
            new Changed(added, Arrays.stream((added ? after : before).ids).boxed().toList()));
      }
    }

    private boolean goesOn() {
      return changed.size() < Write.LEAST_BULK_QUADS && !stopped.getAsBoolean();
    }
  }

  /** Looks quads up in a view. */
  private static final class Finder {
    final ShardView view;

    /** Of the quad that was last found. */
    final int[] ids = new int[4];

    private final ShardView.Cursor cursor;

    Finder(ShardView view) {
      this.view = view;
      cursor = view.cursor();
    }

    boolean finds(Slice[] terms) {
      for (int place = 0; place < ids.length; place++) {
        ids[place] = view.find(terms[place].array(), terms[place].offset(), terms[place].length());
        if (ids[place] == ShardView.ANY) {
          return false;
        }
      }
      cursor.seekQuads(ids[0], ids[1], ids[2], new int[] {ids[3]});
      return cursor.next(null, null, null, null, 0, 1) == 1;
    }
  }
}

package dev.hindsight.gateway.changes;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.ledger.CommitNotes.HomeChange;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.SharedKeys;
import dev.hindsight.wire.Fiber;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes the {@code H} lines of the versions that some {@link CommitNotes} cover, in order. */
final class Headers {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendLiteral("\"")
          .appendInstant(3)
          .appendLiteral("\"^^<http://www.w3.org/2001/XMLSchema#dateTime>")
          .toFormatter(Locale.ROOT);

  private static final long NOTE_BYTES = 192;
  private static final Set<HomeChange.Kind> OF_REPAIRS =
      Set.of(
          HomeChange.Kind.REVERTED,
          HomeChange.Kind.REPLAYED,
          HomeChange.Kind.AMENDED,
          HomeChange.Kind.UNDELETED,
          HomeChange.Kind.ADAPTED);

  /** A bare key, and the mask of its write's stores. */
  private record Key(long stores, Term text) {}

  /** What the caller may know of one version. */
  private record Notes(List<HomeChange> homes, List<Key> keys) {
    static final Notes NONE = new Notes(List.of(), List.of());
  }

  private final Range range;
  private final Iterator<CommitNotes.Time> times;
  private final NavigableMap<Long, Notes> noted = new TreeMap<>();
  private long timedThrough;
  private String time = "";

  Headers(CommitNotes notes, Range range, boolean namesClears) {
    this.range = range;
    times = notes.times().iterator();
    for (HomeChange home : notes.homes()) {
      if (range.covers(home.store()) && (namesClears || !OF_REPAIRS.contains(home.kind()))) {
        at(home.version()).homes.add(home);
      }
    }
    byte[] keys =
        SharedKeys.counted(
            notes.keys(),
            range.catalog().layout().liveStores().stream().mapToLong(Store::mask).sum(),
            range.readsAll() ? Rights.ALL : range.stores());
    long[] stores = KeyTable.storesOf(keys);
    for (int key = 0; key < stores.length; key++, Fiber.maybeYield()) {
      if (stores[key] == 0 ? range.readsAll() : (stores[key] & range.stores()) != 0) {
        byte[] bare = KeyTable.select(keys, KeyTable.KEY_BYTES, IntStream.of(key));
        at(KeyTable.versionOf(bare))
            .keys
            .add(new Key(stores[key], Term.string(Base64.getEncoder().encodeToString(bare))));
      }
    }
  }

  /** About how much memory some notes and their headers take. */
  static long bytesFor(CommitNotes notes) {
    return notes.homes().stream().mapToLong(home -> NOTE_BYTES + home.name().bytes().length).sum()
        + NOTE_BYTES * (notes.keys().length / KeyTable.KEY_BYTES);
  }

  private Notes at(long version) {
    return noted.computeIfAbsent(version, _ -> new Notes(new ArrayList<>(0), new ArrayList<>(1)));
  }

  /** The next version that must be written even if it has no quads, or past all. */
  long nextNoted() {
    return noted.isEmpty() ? Long.MAX_VALUE : noted.firstKey();
  }

  /** The mask is of the stores whose quads follow. */
  void write(long version, long written, PatchAnswer answer) {
    while (timedThrough < version) {
      CommitNotes.Time next = times.next();
      timedThrough = next.through();
      time = timedThrough < version ? "" : TIME.format(Instant.ofEpochMilli(next.millis()));
    }
    answer.header("version", Long.toString(version));
    answer.header("time", time);
    Notes notes = requireNonNullElse(noted.remove(version), Notes.NONE);
    long stores = written;
    for (HomeChange home : notes.homes) {
      stores |= 1L << home.store();
    }
    for (Key key : notes.keys) {
      stores |= key.stores & range.stores();
      if (key.stores == 0) {
        answer.header("key", key.text);
      }
    }
    for (; stores != 0; stores &= stores - 1) {
      write(range.catalog().layout().store(Long.numberOfTrailingZeros(stores)), notes, answer);
    }
  }

  private static void write(Store store, Notes notes, PatchAnswer answer) {
    answer.header("store", Term.string(store.name()));
    if (notes.homes.stream()
        .anyMatch(home -> home.store() == store.id() && Digests.isDigest(home.name()))) {
      // A follower of release 0.4.0 would misplace such a graph, and stops at this line.
      answer.header("concealed", Term.string(store.name()));
    }
    for (HomeChange home : notes.homes) {
      if (home.store() == store.id()) {
        answer.header(
            home.kind().name().toLowerCase(Locale.ROOT),
            switch (home.kind()) {
              case GRAPH -> home.name();
              case REWOUND, REVERTED, REPLAYED, AMENDED, UNDELETED, ADAPTED ->
                  Term.string(home.name().text());
              case PREFIX, RELEASED -> Term.string(new GraphPrefix(home.name()).toString());
            });
      }
    }
    for (Key key : notes.keys) {
      if ((key.stores & store.mask()) != 0) {
        answer.header("key", key.text);
      }
    }
  }
}

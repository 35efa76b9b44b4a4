package dev.hindsight.cli.client;

import dev.hindsight.ledger.VersionSpan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads parts of the change stream that are all of one history, and end where the first did. */
final class PastWrites {
  private record Start(@Nullable String store, long version) {}

  private final GatewayClient client;
  private final @Nullable String store;
  private final Map<Start, LaterWrites> headers = new HashMap<>();
  private @Nullable Long era;
  private @Nullable Long through;

  /** The store is the only one, or null for all. */
  PastWrites(GatewayClient client, @Nullable String store) {
    this.client = client;
    this.store = store;
  }

  static VersionSpan only(long version) {
    return new VersionSpan(version - 1, version);
  }

  LaterWrites after(long version) throws IOException {
    return after(new Start(store, version));
  }

  /** A store's repairs after a version. */
  RepairLog repairsOf(String of, long version) throws IOException {
    return after(version).repaired.contains(of)
        ? after(new Start(of, version)).repairs
        : new RepairLog(version);
  }

  private LaterWrites after(Start start) throws IOException {
    LaterWrites later = headers.get(start);
    if (later == null) {
      try (ChangesAnswer stream =
          ask(start.store, start.version, through, List.of("clears", true))) {
        later = new LaterWrites(start.version, stream);
      }
      through = later.all.through();
      headers.put(start, later);
    }
    return later;
  }

  List<String> storesOf(long version) throws IOException {
    List<String> stores = new ArrayList<>();
    try (ChangesAnswer stream = ask(store, version - 1, version, List.of())) {
      for (ChangeLine line = stream.nextLine();
          line != null && !line.isQuad();
          line = stream.nextLine()) {
        if (line.kind() == ChangeLine.Kind.STORE) {
          stores.add(line.value());
        }
      }
    }
    return stores;
  }

  /** Gives each line with its write's version. */
  void read(
      @Nullable String from, VersionSpan writes, List<?> options, ObjLongConsumer<ChangeLine> lines)
      throws IOException {
    if (writes.isEmpty()) {
      return;
    }
    try (ChangesAnswer stream = ask(from, writes.after(), writes.through(), options)) {
      long version = writes.after();
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        version = line.kind() == ChangeLine.Kind.VERSION ? line.version() : version;
        lines.accept(line, version);
      }
    }
  }

  /** The era of the last answer. */
  long era() {
    return era == null ? 0 : era;
  }

  private ChangesAnswer ask(
      @Nullable String from, long since, @Nullable Long until, List<?> options) {
    List<@Nullable Object> parameters = new ArrayList<>(options);
    parameters.addAll(Arrays.asList("since", since, "era", era, "until", until, "store", from));
    ChangesAnswer stream = new ChangesAnswer(client, parameters.toArray());
    era = stream.era();
    return stream;
  }
}

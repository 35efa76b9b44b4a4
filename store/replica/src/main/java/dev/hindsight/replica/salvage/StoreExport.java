package dev.hindsight.replica.salvage;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.SealedFile;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.storage.SegmentCensus;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.SegmentQuads;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fenced store's content, in a folder of segments. The file {@code export} is written last, and
 * has the fields below. Methods block.
 *
 * @param logs the fenced logs that were looked at. It is of the last
 * @param homes the store's graphs and prefixes in its branch
 * @param keys the bare idempotency keys of its writes
 */
record StoreExport(
    Path folder, List<Lineage> logs, List<String> segments, byte[] keys, GraphHomes homes) {
  private static final SealedFile KIND = new SealedFile("hindsight-salvage", 1);
  private static final String NAME = "export";
  private static final int HOMES_PER_WRITE = 1_000;

  /** Null if the folder has no whole one. */
  static @Nullable StoreExport in(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(NAME))) {
      return null;
    }
    Decoder in = KIND.read(folder.resolve(NAME));
    return new StoreExport(
        folder,
        in.list(Lineage::decode),
        in.list(Decoder::string),
        in.bytes(),
        GraphHomes.decode(in, Store.MAX_STORES));
  }

  static void delete(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(NAME));
    Folders.delete(folder);
  }

  void seal() throws IOException {
    for (String segment : segments) {
      Folders.sync(folder.resolve(segment));
    }
    KIND.write(
        folder.resolve(NAME),
        out ->
            homes.encode(
                out.list(logs, (_, log) -> log.encode(out))
                    .list(segments, Encoder::string)
                    .bytes(keys)));
  }

  /** Passes on the graphs that have quads, and gives the number of quads. */
  long count(Consumer<Term> graphs) throws IOException {
    long quads = 0;
    for (String segment : segments) {
      quads += SegmentCensus.of(folder.resolve(segment), 0, graphs).quads();
    }
    return quads;
  }

  /** The name that a graph gets: its own, unless another store has become the home of that. */
  static Term nameFor(Term graph, String store, Catalog catalog) {
    int home = catalog.home(graph);
    return home == GraphHomes.NONE || catalog.layout().store(home).name().equals(store)
        ? graph
        : LegacyStrayGraphs.recovered(new Store(home, store), graph);
  }

  static Quad renamed(Quad quad, String store, Catalog catalog) {
    return new Quad(
        quad.subject(), quad.predicate(), quad.object(), nameFor(quad.graph(), store, catalog));
  }

  /** Replaces all of a store that has just got new shards, and gives the version. */
  long load(Writer writer, Store store, Catalog catalog) throws IOException {
    restoreHomes(writer, store, catalog);
    // If the commit of a run that was killed arrives late, this must not undo the writes after it.
    String key =
        "salvage-%d-%d"
            .formatted(
                catalog.timeline().name(), catalog.layout().shardsOf(store.id()).getFirst().id());
    BulkLoad load =
        Fiber.await(
            writer.beginLoad(
                Write.EMPTY
                    .emptying(store.mask())
                    .withNewGraphStore(store.name())
                    .withIdempotencyKey(key)));
    try {
      load.describe((now, record) -> requireStillFenced(store, now, record));
      // Emptying the store would release the prefixes that no quad's graph is under.
      load.describe((_, record) -> claimsFor(store, catalog).forEach(record::claim));
      try (LoadInput loadInput = load.inserter()) {
        for (String segment : segments) {
          SegmentQuads.read(
              folder.resolve(segment), quad -> loadInput.add(renamed(quad, store.name(), catalog)));
        }
      }
      return Fiber.await(load.commit());
    } finally {
      load.abort();
    }
  }

  /** A client's replacement ends the fence too. It and the writes after it must then stand. */
  private static void requireStillFenced(Store store, Catalog now, CommitRecordBuilder record) {
    if (!now.outages().covers(store.id())) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "another write has replaced all of store %s meanwhile, so it is back in service without the export"
              .formatted(store.name()));
    }
    record.relyOnHomes(store.id());
  }

  private Stream<GraphHomes.Claim> claimsFor(Store store, Catalog catalog) {
    return homes.claims().stream()
        .map(old -> new GraphHomes.Claim(old.prefix(), store.id()))
        .filter(catalog.homes()::allows);
  }

  /** The load gives homes only to the graphs that have quads. */
  private void restoreHomes(Writer writer, Store store, Catalog catalog) {
    claimsFor(store, catalog).forEach(claim -> Fiber.await(writer.claim(claim)));
    List<Term> homeless =
        homes.listed().keySet().stream()
            .filter(graph -> catalog.home(graph) == GraphHomes.NONE)
            .toList();
    for (int from = 0; from < homeless.size(); from += HOMES_PER_WRITE) {
      Fiber.await(
          writer.write(
              Write.EMPTY.withHomes(
                  homeless.stream()
                      .skip(from)
                      .limit(HOMES_PER_WRITE)
                      .collect(Collectors.toMap(graph -> graph, _ -> store.name())))));
    }
  }
}

package dev.hindsight.writer;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One atomic write: graphs are cleared, then quads deleted, then quads inserted. Each quad goes to
 * its graph's home store. Start from {@link #of} or {@link #EMPTY}.
 *
 * @param emptiedStores the mask of stores whose graphs are all cleared, without being named
 * @param homes graphs to assign, by store name; one that lives elsewhere is a {@code CONFLICT}
 * @param newGraphStore the home of other graphs that have none yet; null for the default store
 * @param reads what must be unchanged since it was read, or the write fails as {@code CONFLICT}
 * @param idempotencyKey the client's, or the empty string
 */
public record Write(
    List<Term> clearedGraphs,
    long emptiedStores,
    List<Quad> deletes,
    List<Quad> inserts,
    Map<Term, String> homes,
    @Nullable String newGraphStore,
    @Nullable ReadSet reads,
    String idempotencyKey) {
  public static final Write EMPTY = of(List.of(), List.of(), List.of());

  public static Write of(List<Term> clearedGraphs, List<Quad> deletes, List<Quad> inserts) {
    return new Write(clearedGraphs, 0, deletes, inserts, Map.of(), null, null, "");
  }

  public Write emptying(long stores) {
    return new Write(
        clearedGraphs, stores, deletes, inserts, homes, newGraphStore, reads, idempotencyKey);
  }

  public Write withHomes(Map<Term, String> assigned) {
    return new Write(
        clearedGraphs,
        emptiedStores,
        deletes,
        inserts,
        assigned,
        newGraphStore,
        reads,
        idempotencyKey);
  }

  public Write withNewGraphStore(@Nullable String store) {
    return new Write(
        clearedGraphs, emptiedStores, deletes, inserts, homes, store, reads, idempotencyKey);
  }

  public Write withReads(@Nullable ReadSet read) {
    return new Write(
        clearedGraphs, emptiedStores, deletes, inserts, homes, newGraphStore, read, idempotencyKey);
  }

  public Write withIdempotencyKey(String key) {
    return new Write(
        clearedGraphs, emptiedStores, deletes, inserts, homes, newGraphStore, reads, key);
  }

  public Write withoutQuads() {
    return new Write(
        clearedGraphs,
        emptiedStores,
        List.of(),
        List.of(),
        homes,
        newGraphStore,
        reads,
        idempotencyKey);
  }

  /** The size of the terms of all quads. */
  long quadBytes() {
    return bytesOf(deletes) + bytesOf(inserts);
  }

  private static long bytesOf(List<Quad> quads) {
    long bytes = 0;
    for (Quad quad : quads) {
      bytes += quad.subject().bytes().length + quad.predicate().bytes().length;
      bytes += quad.object().bytes().length + quad.graph().bytes().length;
    }
    return bytes;
  }
}

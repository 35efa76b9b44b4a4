package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.protocol.Block;
import dev.hindsight.ledger.protocol.CommitBatch;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A small layout, and writes to it. */
public final class Writes {
  public static final List<String> REPLICAS = List.of("a", "b", "c");
  public static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("drugs", List.of(REPLICAS)))
          .with(new LayoutChange.AddStore("genes", List.of(REPLICAS)));

  private static final long ORIGIN = new Random().nextLong();
  private static final AtomicLong SEQUENCE = new AtomicLong();

  private Writes() {}

  public static WriteId id(long begin) {
    return new WriteId(begin, ORIGIN, SEQUENCE.incrementAndGet());
  }

  public static Term iri(String name) {
    return Term.iri("http://example.org/" + name);
  }

  /** Inserts one triple into the first store. */
  public static CommitRecord insert(long begin, String subject, String predicate, String object) {
    return CommitRecord.builder()
        .insert(
            LAYOUT.shard(0),
            new Quad(iri(subject), iri(predicate), iri(object), LAYOUT.store(0).graph()))
        .build(id(begin));
  }

  /** A history of so many changes, each in a block of its own. */
  public static CommitBatch settings(int version) {
    return new CommitBatch(
        version,
        IntStream.range(0, version)
            .mapToObj(base -> Block.of(base, List.of(new Change.Setting("k", "v"))))
            .toList());
  }

  public static Command.Commit commit(CommitRecord record, List<Command.Holder> holders) {
    return new Command.Commit(record, LAYOUT.epoch(), holders, null, "");
  }

  public static Command.Holder incarnate(
      Function<Command, Outcome> ledger, int shard, String node) {
    Outcome outcome =
        ledger.apply(new Command.Incarnate(shard, node, ORIGIN + SEQUENCE.incrementAndGet()));
    return new Command.Holder(shard, node, ((Outcome.Incarnation) outcome).incarnation());
  }

  public static List<Command.Holder> incarnateAll(Function<Command, Outcome> ledger, int shard) {
    return REPLICAS.stream().map(node -> incarnate(ledger, shard, node)).toList();
  }
}

package dev.hindsight.ledger;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.member.Witnesses;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A small layout, and writes to it. */
public final class Writes {
  public static final List<String> REPLICAS = List.of("a", "b", "c");
  public static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("drugs", List.of(REPLICAS)))
          .with(new LayoutChange.AddStore("genes", List.of(REPLICAS)));

  public static final Witnesses EMPTY_REPLICAS =
      witnesses(
          _ ->
              CompletableFuture.completedFuture(
                  new Testimony(0, Mark.NONE, Map.of(0, 0L, 1, 0L), Set.of())));

  private static final long ORIGIN = new Random().nextLong();
  private static final AtomicLong SEQUENCE = new AtomicLong();

  private Writes() {}

  /** Nodes that testify so, and have nothing staged. */
  public static Witnesses witnesses(Function<String, CompletableFuture<Testimony>> testimony) {
    return new Witnesses() {
      @Override
      public CompletableFuture<Testimony> ask(String node, long leastFact) {
        return testimony.apply(node);
      }

      @Override
      public CompletableFuture<Testimony> call(String node) {
        return testimony.apply(node);
      }

      @Override
      public CompletableFuture<?> note(String node, Mark mark) {
        return testimony.apply(node);
      }

      @Override
      public CompletableFuture<Logs> search(String node, List<WriteId> writes) {
        return CompletableFuture.completedFuture(new Logs(Set.of(0, 1), List.of(), List.of()));
      }
    };
  }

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

package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.writer.Committer;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What the clients of a {@link LossStorm} sent and were told, held against the data at its end. */
final class LossRecord {

  private static final int SUBJECTS = 6;

  /** One quad for each of its stores, whose object is its idempotency key. */
  private record Sent(Write write, List<CompletableFuture<Long>> tries) {
    boolean isAcknowledged() {
      return tries.stream().anyMatch(attempt -> attempt.state() == Future.State.SUCCESS);
    }

    boolean isRefused() {
      return tries.stream()
          .allMatch(
              attempt ->
                  attempt.isCompletedExceptionally()
                      && HindsightException.of(attempt.exceptionNow()).code()
                          != ErrorCode.WRITE_OUTCOME_UNKNOWN);
    }
  }

  private final List<Sent> writes = new ArrayList<>();
  private final Set<String> seen = new HashSet<>();

  /** By key, the versions of the writes that rested on dossiers alone when a query saw them. */
  private final Map<String, Long> noted = new HashMap<>();

  private final Map<String, Predicate<Catalog>> facts = new TreeMap<>();
  private final List<String> broken = new ArrayList<>();
  private int names;
  private long highest;

  void write(Random random, IntStream stores, Committer committer) {
    String key = "urn:write:" + writes.size();
    List<Quad> quads =
        stores
            .distinct()
            .mapToObj(
                store ->
                    new Quad(
                        Term.iri("urn:s:" + random.nextInt(SUBJECTS)),
                        Term.iri("urn:p"),
                        Term.iri(key),
                        Term.iri("urn:store:s" + store)))
            .toList();
    Write write = Write.of(List.of(), List.of(), quads).withIdempotencyKey(key);
    long before = highest;
    CompletableFuture<Long> result = committer.commit(write);
    result.thenAccept(version -> acknowledge(version, before));
    writes.add(new Sent(write, new ArrayList<>(List.of(result))));
  }

  private void acknowledge(long version, long highestAtStart) {
    if (version <= highestAtStart) {
      broken.add("version " + version + " was given after " + highestAtStart);
    }
    highest = Math.max(highest, version);
  }

  void repeat(Random random, Committer committer) {
    if (!writes.isEmpty()) {
      Sent sent = writes.get(writes.size() - 1 - random.nextInt(Math.min(writes.size(), 20)));
      sent.tries.add(committer.commit(sent.write));
    }
  }

  /**
   * An unacknowledged write that a query saw is dropped if only the dossiers of waived stores prove
   * it, which is a known issue. The others have all up to this version.
   */
  void waive(long notedByOthers) {
    noted.forEach(
        (name, version) -> {
          if (version > notedByOthers) {
            seen.remove(name);
          }
        });
  }

  void seen(String key, long version, boolean applied) {
    if (applied) {
      noted.remove(key);
    } else if (!seen.contains(key)) {
      noted.put(key, version);
    }
    seen.add(key);
  }

  void claim(int store, Function<Function<WriteId, Command>, CompletableFuture<Outcome>> ledger) {
    String prefix = "urn:claimed:" + names++ + ":";
    CommitRecordBuilder claim = CommitRecord.builder();
    claim.claim(new GraphHomes.Claim(GraphPrefix.parse(prefix), store));
    expect(
        ledger.apply(id -> new Command.Commit(claim.build(id), 0, List.of(), null, "")),
        prefix,
        catalog -> catalog.home(Term.iri(prefix + "graph")) == store);
  }

  void revoke(Function<Function<WriteId, Command>, CompletableFuture<Outcome>> ledger) {
    String key = Dossier.LASTING_PREFIX + names++;
    expect(
        ledger.apply(id -> new Command.Amend(id, new Change.Setting(key, "revoked"))),
        key,
        catalog -> catalog.settings().containsKey(key));
  }

  private void expect(CompletableFuture<Outcome> answer, String name, Predicate<Catalog> holds) {
    long before = highest;
    answer.thenAccept(
        outcome -> {
          if (outcome instanceof Outcome.Committed commit) {
            acknowledge(commit.version(), before);
            facts.put(name, holds);
          }
        });
  }

  int acknowledged() {
    return (int) writes.stream().filter(Sent::isAcknowledged).count();
  }

  /** Takes the commits of each live shard, and gives the promises that were broken. */
  List<String> check(Catalog catalog, Map<Shard, List<Commit>> data, Map<WriteId, Long> versions) {

    facts.forEach(
        (name, holds) -> {
          if (!holds.test(catalog)) {
            broken.add(name + " was acknowledged, and is lost");
          }
        });

    Map<Quad, Integer> found = new HashMap<>();
    data.forEach(
        (shard, commits) -> {
          Map<Term, Long> lastBySubject = new HashMap<>();
          for (Commit commit : commits) {
            long version = versions.get(commit.link().id());
            for (Quad quad : ShardChange.decode(new Decoder(commit.batch().change())).inserts()) {
              if (shard.owns(quad.subject().hash())) {
                found.merge(quad, 1, Integer::sum);
                if (lastBySubject.merge(quad.subject(), version, Math::max) != version) {
                  broken.add(quad + " was applied after a later write to its subject");
                }
              }
            }
          }
        });
    for (Sent sent : writes) {
      String key = sent.write.idempotencyKey();
      List<Integer> times =
          sent.write.inserts().stream()
              .map(quad -> found.getOrDefault(quad, 0))
              .distinct()
              .toList();
      boolean needed = sent.isAcknowledged() || seen.contains(key);
      if (!(times.equals(List.of(1)) && !sent.isRefused())
          && !(times.equals(List.of(0)) && !needed)) {
        broken.add(
            "%s is in its stores %s times; acknowledged: %b, seen: %b"
                .formatted(key, times, sent.isAcknowledged(), seen.contains(key)));
      }
    }
    return broken;
  }
}

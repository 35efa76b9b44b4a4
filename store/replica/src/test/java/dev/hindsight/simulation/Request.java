package dev.hindsight.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A client's write, which has its name as its predicate, and the answers to each try of it. */
record Request(String name, Write write, List<CompletableFuture<Long>> tries) {
  private static final String PREFIX = "urn:write:";

  /** With one quad for each of some shards. */
  static Request of(String name, Layout layout, List<Shard> shards) {
    Term predicate = Term.iri(PREFIX + name);
    List<Quad> quads =
        shards.stream()
            .map(
                shard ->
                    new Quad(
                        subjectIn(shard),
                        predicate,
                        predicate,
                        layout.store(shard.store()).graph()))
            .toList();
    return new Request(name, Write.of(List.of(), List.of(), quads), new ArrayList<>());
  }

  private static Term subjectIn(Shard shard) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> Term.iri("urn:subject:" + i))
        .filter(term -> shard.owns(term.hash()))
        .findFirst()
        .orElseThrow();
  }

  static String nameIn(CommitRecord record) {
    return record.effects().stream()
        .filter(effect -> effect.tripleChange() > 0)
        .map(effect -> new String(effect.predicate().bytes(), UTF_8))
        .filter(iri -> iri.contains(PREFIX))
        .map(iri -> iri.substring(iri.indexOf(PREFIX) + PREFIX.length()))
        .findFirst()
        .orElseThrow();
  }

  Request with(UnaryOperator<Write> change) {
    return new Request(name, change.apply(write), tries);
  }

  boolean isAcknowledged() {
    return tries.stream().anyMatch(answer -> answer.state() == Future.State.SUCCESS);
  }

  /** Whether the client was told, each time, that it was not applied. */
  boolean isRefused() {
    return tries.stream()
        .allMatch(
            answer ->
                answer.isCompletedExceptionally()
                    && HindsightException.of(answer.exceptionNow()).code()
                        != ErrorCode.WRITE_OUTCOME_UNKNOWN);
  }

  HindsightException failure() {
    return HindsightException.of(tries.getLast().exceptionNow());
  }
}

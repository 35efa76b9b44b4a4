package dev.hindsight.gateway.history;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.core.Region;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.sparql.ParsedQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest loads that this gateway has heard of. A write counts as one if it is a bulk load, or
 * takes a predicate's count more than a quarter from where it was.
 */
final class Loads implements CommitListener {
  private static final int KEPT = 256;
  private static final int MOST_PARTS = 256;

  /** What a load did to one predicate of one store. */
  private record Part(int store, String storeName, long predicate, long triples) {}

  private record Load(long number, long millis, long version, List<Part> parts) {}

  /** A load as one query has met it. */
  record Met(long millis, Cause cause, long triples) {}

  private volatile List<Load> latest = List.of();
  private volatile long count;
  private long epoch;

  /** How many there have been since the gateway started. */
  long count() {
    return count;
  }

  @Override
  public void jumped(Catalog to) {
    epoch = to.statisticsEpoch();
  }

  @Override
  public void changedVaguely(CommitRecord record, Catalog after) {
    changed(record, after);
  }

  @Override
  public void changed(Change change, Catalog after) {
    boolean recounted = after.statisticsEpoch() != epoch;
    epoch = after.statisticsEpoch();
    if (recounted && change instanceof CommitRecord record) {
      List<Part> parts =
          record.effects().stream()
              .map(
                  effect ->
                      new Part(
                          effect.store(),
                          after.layout().stores().get(effect.store()).name(),
                          effect.isUnlisted() ? Region.ANY : effect.region().predicate(),
                          effect.tripleChange()
                              + (effect.loaded() == null ? 0 : effect.loaded().triples())))
              .sorted(
                  Comparator.comparingLong(
                      part ->
                          part.predicate == Region.ANY ? Long.MIN_VALUE : -Math.abs(part.triples)))
              .limit(MOST_PARTS)
              .toList();
      Load load = new Load(count + 1, Time.epochMillis(), after.version(), parts);
      latest =
          Stream.concat(latest.stream().skip(latest.size() < KEPT ? 0 : 1), Stream.of(load))
              .toList();
      count = load.number;
    }
  }

  /**
   * The loads with numbers in a range that wrote what a query reads, oldest first.
   *
   * @param query null if it may read anything
   * @param stores the mask of those that the caller may read. Nothing is told of the others
   */
  List<Met> between(long after, long through, @Nullable ParsedQuery query, long stores) {
    Set<Long> read =
        query == null || query.form() == ParsedQuery.Form.DESCRIBE
            ? Set.of(Region.ANY)
            : Pattern.allOf(query.shape()).stream()
                .map(each -> each.region(query.parameters()).predicate())
                .collect(Collectors.toSet());
    boolean readsAny = read.contains(Region.ANY);
    Predicate<Part> matters =
        part ->
            (stores >>> part.store & 1) != 0
                && (readsAny || part.predicate == Region.ANY || read.contains(part.predicate));
    return latest.stream()
        .filter(
            load ->
                load.number > after
                    && load.number <= through
                    && load.parts.stream().anyMatch(matters))
        .map(load -> met(load, load.parts.stream().filter(matters).toList()))
        .toList();
  }

  private static Met met(Load load, List<Part> parts) {
    long triples = parts.stream().mapToLong(Part::triples).sum();
    String description =
        "the load of version %d into %s (%+,d triples that the query may read)"
            .formatted(
                load.version,
                parts.stream()
                    .map(Part::storeName)
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining(", ")),
                triples);
    return new Met(
        load.millis, new Cause(Cause.Kind.LOAD, Long.toString(load.version), description), triples);
  }
}

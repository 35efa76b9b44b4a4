package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions of one subquery that have been asked for, all exact at one version. */
final class View {

  private final Definition definition;
  private final Balance balance;
  private final Partitions partitions;
  private final ViewMaintenance maintenance;
  private final Fills fills;
  private volatile long askedAtNanos = Time.nanos();

  /** A view for the graphs, rights and fixed constants of one query. */
  View(Definition definition, ViewContext context, RecentChanges log, Runner first) {
    this.definition = definition;
    balance = new Balance(context.totals(), context.settings().firstCreditNanos());
    partitions = new Partitions(balance);
    maintenance = new ViewMaintenance(definition, context, log, first, partitions, balance);
    fills = new Fills(definition, context, partitions, maintenance, balance);
  }

  Definition definition() {
    return definition;
  }

  Balance balance() {
    return balance;
  }

  Partitions partitions() {
    return partitions;
  }

  ViewMaintenance maintenance() {
    return maintenance;
  }

  Fills fills() {
    return fills;
  }

  long askedAtNanos() {
    return askedAtNanos;
  }

  boolean has(List<List<Term>> keys) {
    return partitions.firstMissing(keys) == null;
  }

  /** The subquery's rows at a query's version, or null if the query must find them itself. */
  @Nullable Rows rows(Runner query, List<List<Term>> keys) {
    askedAtNanos = Time.nanos();
    Fills.Filled filled = fills.complete(query, keys, fresh -> read(keys, fresh, fresh, query));
    if (filled == null) {
      return null;
    }
    return filled.suffice()
        ? filled.rows()
        : maintenance.readAt(
            query.like(),
            keys.getFirst(),
            () -> read(keys, partitions.byKey(), filled.partitions(), query));
  }

  private @Nullable Rows read(
      List<List<Term>> keys,
      Map<List<Term>, CachedPartition> from,
      Map<List<Term>, CachedPartition> filled,
      Runner query) {
    long start = Fiber.computingNanos();
    List<CachedPartition> all = new ArrayList<>(keys.size());
    for (List<Term> key : keys) {
      CachedPartition cached = from.get(key);
      if (cached == null) {
        return null;
      }
      all.add(cached);
    }
    CachedPartition first = all.getFirst();
    Rows rows =
        all.size() == 1 && Arrays.equals(first.rowsFor, query.parameters()) ? first.rows : null;
    if (rows == null) {
      Constants constants = new Constants(query.parameters(), query.like().deadline());
      rows =
          definition
              .form()
              .read(
                  all.stream().map(cached -> cached.partition).toList(),
                  constants,
                  partitions.dictionary());
      if (all.size() == 1) {
        first.rows = rows;
        first.rowsFor = query.parameters();
      }
      all.forEach(partitions::reweigh);
    }
    long savedNanos = 0;
    for (CachedPartition cached : all) {
      if (cached.partition.isSpent()) {
        partitions.drop(cached);
      } else if (rows != null && !filled.containsKey(cached.key)) {
        cached.hits = Math.max(cached.hits, cached.hits + 1);
        cached.readAtNanos = askedAtNanos;
        savedNanos += cached.fillNanos;
      }
    }
    balance.answered(savedNanos, Fiber.computingNanos() - start);
    return rows;
  }
}

package dev.hindsight.views;

import dev.hindsight.core.Term;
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
  private final Upkeep upkeep;
  private final Fills fills;
  private volatile long askedAtNanos = System.nanoTime();

  /** A view for the graphs, rights and fixed constants of one query. */
  View(Definition definition, Shared shared, ChangeLog log, Runner first) {
    this.definition = definition;
    balance = new Balance(shared.totals(), shared.settings().firstCreditNanos());
    partitions = new Partitions(balance);
    upkeep = new Upkeep(definition, shared, log, first, partitions, balance);
    fills = new Fills(definition, shared, partitions, upkeep, balance);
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

  Upkeep upkeep() {
    return upkeep;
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
    askedAtNanos = System.nanoTime();
    Fills.Filled filled = fills.complete(query, keys, fresh -> read(keys, fresh, fresh, query));
    if (filled == null) {
      return null;
    }
    return filled.suffice()
        ? filled.rows()
        : upkeep.readAt(
            query.catalog(),
            keys.getFirst(),
            () -> read(keys, partitions.byKey(), filled.partitions(), query));
  }

  private @Nullable Rows read(
      List<List<Term>> keys,
      Map<List<Term>, Kept> from,
      Map<List<Term>, Kept> filled,
      Runner query) {
    long start = Fiber.computingNanos();
    List<Kept> all = new ArrayList<>(keys.size());
    for (List<Term> key : keys) {
      Kept kept = from.get(key);
      if (kept == null) {
        return null;
      }
      all.add(kept);
    }
    Kept first = all.getFirst();
    Rows rows =
        all.size() == 1 && Arrays.equals(first.rowsFor, query.parameters()) ? first.rows : null;
    if (rows == null) {
      Constants constants = new Constants(query.parameters(), query.like().deadline());
      rows =
          definition
              .form()
              .read(
                  all.stream().map(kept -> kept.partition).toList(),
                  constants,
                  partitions.dictionary());
      if (all.size() == 1) {
        first.rows = rows;
        first.rowsFor = query.parameters();
      }
      all.forEach(partitions::reweigh);
    }
    long savedNanos = 0;
    for (Kept kept : all) {
      if (kept.partition.isSpent()) {
        partitions.drop(kept);
      } else if (rows != null && !filled.containsKey(kept.key)) {
        kept.hits = Math.max(kept.hits, kept.hits + 1);
        kept.readAtNanos = askedAtNanos;
        savedNanos += kept.fillNanos;
      }
    }
    balance.answered(savedNanos, Fiber.computingNanos() - start);
    return rows;
  }
}

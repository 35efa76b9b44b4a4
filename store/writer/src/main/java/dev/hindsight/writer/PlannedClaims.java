package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.NameFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The prefixes that a load will claim with its own commit, so that a load which fails claims none.
 *
 * <p>The load forgets the names under them, while another write may still give one of those a home
 * elsewhere. So it keeps them in a Bloom filter, against which each later catalog's new names are
 * checked. The ledger checks the last stretch, from the catalog of the commit onward.
 */
final class PlannedClaims {
  /** 8 MiB, with which one check in 10,000 fails needlessly after a million names. */
  private static final int MAGNITUDE = 26;

  /** 2 MiB, which fit in a command. Its one mistake in 200 costs only another try. */
  private static final int SENT_MAGNITUDE = 24;

  private final List<GraphHomes.Claim> claims = new ArrayList<>();
  private final NameFilter forgotten = new NameFilter(MAGNITUDE);

  void add(List<GraphHomes.Claim> more) {
    claims.addAll(more);
  }

  /** A catalog as it will be. It fails as {@code CONFLICT} if another store has such a prefix. */
  Catalog madeIn(Catalog catalog) {
    if (claims.isEmpty()) {
      return catalog;
    }
    CommitRecordBuilder record = CommitRecord.builder();
    addTo(record);
    return catalog.apply(record.build(new WriteId(0, 0, 0)));
  }

  void addTo(CommitRecordBuilder record) {
    claims.forEach(record::claim);
  }

  /** Notes a graph of the load whose name is not kept. */
  void forget(Term graph) {
    if (!claims.isEmpty()) {
      forgotten.add(graph);
    }
  }

  /** Fails if a forgotten graph may have got a home in another store between two catalogs. */
  void requireNoRival(GraphHomes earlier, GraphHomes later) {
    if (rivals(earlier, later).anyMatch(forgotten::mayHave)) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "a graph of the load got its home in another store meanwhile; load again");
    }
  }

  /** The graphs that other stores may have got under these prefixes between two catalogs. */
  Stream<Term> rivals(GraphHomes earlier, GraphHomes later) {
    if (claims.isEmpty() || earlier == later) {
      return Stream.empty();
    }
    return later.listed().entrySet().stream()
        .filter(home -> !home.getValue().equals(earlier.listed().get(home.getKey())))
        .filter(
            home -> claims.stream().anyMatch(it -> it.mayContest(home.getKey(), home.getValue())))
        .map(Map.Entry::getKey);
  }

  /** The forgotten graphs and some more, for the ledger. */
  NameFilter filterWith(Set<Term> known) {
    NameFilter sent = forgotten.foldedTo(SENT_MAGNITUDE);
    known.forEach(sent::add);
    return sent;
  }
}

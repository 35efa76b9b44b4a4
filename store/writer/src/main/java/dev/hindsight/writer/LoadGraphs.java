package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.NameFilter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Routes the graphs of a load, in bounded memory. It keeps their names until the catalog has no
 * room for them. Then it plans to claim prefixes, and forgets the names under those: a claim lasts
 * until its store is emptied, which the commit checks.
 */
final class LoadGraphs {
  private final PrefixClaims claims;
  private final Write rest;
  private final long beganVersion;

  /** With their stores. Those under a claim are here only while the load has few. */
  private final Map<Term, Integer> names = new HashMap<>();

  /** Those of them that the load only deletes from. */
  private final Set<Term> unfilled = new HashSet<>();

  private final Set<GraphHomes.Claim> relied = new HashSet<>();
  private final PlannedClaims planned = new PlannedClaims();

  /** The last one that it has seen, and the same with the planned claims. */
  private Catalog seen;

  private Catalog catalog;
  private @Nullable GraphHomes lastTried;
  private @Nullable NameFilter contested;
  private Homes homes;
  private long nameBytes;
  private boolean complete = true;
  private long newNames;
  private long newBytes;
  private long otherBytes;

  LoadGraphs(PrefixClaims claims, Catalog catalog, Write rest) {
    this.claims = claims;
    this.catalog = seen = catalog;
    this.rest = rest;
    beganVersion = catalog.version();
    homes = new Homes(catalog, rest);
  }

  /** The store for a graph's quads, or {@link Homes#NONE} if they are deleted and it has none. */
  synchronized int enter(Term graph, boolean deleting) {
    int store = deleting ? homes.forRemoval(graph) : homes.likelyForInsert(graph);
    if (store == Homes.NONE) {
      // A wide load may give the graphs that it fills their homes before it commits.
      return names.getOrDefault(graph, Homes.NONE);
    }
    if (homes.moves(graph)) {
      return store;
    }
    if (nameBytes > LoadContents.LISTED_BYTES && relyOnClaim(graph)) {
      complete = false;
    } else if (names.putIfAbsent(graph, store) == null) {
      if (deleting) {
        unfilled.add(graph);
      }
      nameBytes += Catalog.bytes(graph);
      countIfNew(graph);
      if (EarlyClaims.areDue(catalog, newNames)) {
        plan(claims.early(graph, store, catalog));
      }
      makeRoomIfShort();
    } else if (!deleting) {
      unfilled.remove(graph);
    }
    return store;
  }

  /** Notes that the load adds something else to the catalog. */
  synchronized void reserve(long bytes) {
    otherBytes += bytes;
    makeRoomIfShort();
  }

  private void countIfNew(Term graph) {
    if (catalog.home(graph) == Homes.NONE) {
      newNames++;
      newBytes += Catalog.bytes(graph);
    }
  }

  private void makeRoomIfShort() {
    if (!LoadLimits.hasRoom(catalog, newNames, newBytes + otherBytes)) {
      // A catalog that is full without the load's graphs needs claims whatever becomes of it. Below
      // the second level, the ledger cannot check planned ones.
      boolean plans = catalog.level() >= Release.SECOND_LEVEL;
      follow(claims.makeRoom(plans ? Map.of() : names, otherBytes));
      while (plans) {
        plans = plan(PrefixClaims.needed(catalog, names, otherBytes));
      }
      LoadLimits.requireRoom(catalog, newNames, newBytes + otherBytes);
    }
  }

  /** Says whether there were any. */
  private boolean plan(List<GraphHomes.Claim> more) {
    if (!more.isEmpty()) {
      planned.add(more);
      follow(seen);
    }
    return !more.isEmpty();
  }

  /** A catalog as the load's claims will leave it. */
  synchronized Catalog withClaims(Catalog now) {
    return planned.madeIn(now);
  }

  /** For the end of the load, since others may have taken the room meanwhile. It may block. */
  synchronized void settle(Catalog latest) {
    follow(latest);
    makeRoomIfShort();
  }

  private void follow(Catalog later) {
    planned.requireNoRival(seen.homes(), later.homes());
    seen = later;
    catalog = planned.madeIn(later);
    homes = new Homes(catalog, rest);
    newNames = 0;
    newBytes = 0;
    names.forEach(
        (graph, store) -> {
          Homes.requireAtMost(catalog, graph, store);
          countIfNew(graph);
        });
    if (nameBytes > LoadContents.LISTED_BYTES) {
      complete &= !names.keySet().removeIf(this::relyOnClaim);
    }
  }

  private boolean relyOnClaim(Term graph) {
    GraphHomes.Claim claim = catalog.homes().claimOn(graph);
    if (claim != null) {
      relied.add(claim);
      planned.forget(graph);
    }
    return claim != null;
  }

  synchronized Map<Term, Integer> names() {
    return Map.copyOf(names);
  }

  /** Whether {@link #names} has every graph of the load. */
  synchronized boolean isComplete() {
    return complete;
  }

  /** The graphs that get quads, but for those of a large load that lie under a claim. */
  synchronized List<Term> filled() {
    return names.keySet().stream().filter(graph -> !unfilled.contains(graph)).toList();
  }

  /** Checks that each graph's quads have gone where the write, as it is now split, puts them. */
  synchronized void place(SplitWrite split) {
    for (Term graph : filled()) {
      if (!Objects.equals(names.get(graph), split.homeForInsert(graph))) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "graph %s got another home during the load; load again".formatted(graph));
      }
    }
    split.describe(
        (now, record) -> {
          planned.requireNoRival(seen.homes(), now.homes());
          split.claimed = namesIfContested(now.homes());
          planned.addTo(record);
          renewClaims(now, record);
        });
  }

  /** Without them the ledger refuses for any rival's graph, and a steady rival spoils every try. */
  private @Nullable NameFilter namesIfContested(GraphHomes now) {
    if (contested == null
        && lastTried != null
        && planned.rivals(lastTried, now).findAny().isPresent()) {
      contested = planned.filterWith(names.keySet());
    }
    lastTried = now;
    return contested;
  }

  /** The load itself may empty their store. */
  private void renewClaims(Catalog now, CommitRecordBuilder record) {
    for (GraphHomes.Claim claim : relied) {
      if (now.emptiedVersion(claim.store()) > beganVersion) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "store %s was emptied during the load; load again"
                .formatted(now.layout().store(claim.store()).name()));
      }
      record.claim(claim);
    }
  }
}

package dev.hindsight.gateway.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.writer.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives graphs a home where no update can. */
public final class GraphClaim {
  private GraphClaim() {}

  /** Makes the request's store the graph's home, and returns the version. */
  public static long run(Call call, Commits commits, Term graph) {
    if (commits.key().isGiven()) {
      commits.key().fingerprint(TokenSecrets.newDigest().digest(graph.bytes()));
    }
    Write write = Write.EMPTY.withHomes(Map.of(graph, commits.store().name()));
    return ConflictRetry.run(call, commits, pending -> commits.commit(write, pending));
  }

  /**
   * Moves the names of empty graphs to the request's store from those that have them, by name or by
   * a prefix, and returns the version.
   */
  public static long take(Call call, Commits commits, List<Term> graphs) {
    call.rights().requireAdmin();
    if (commits.key().isGiven()) {
      commits.key().fingerprint(TokenSecrets.newDigest().digest(graphs.toString().getBytes(UTF_8)));
    }
    return ConflictRetry.run(
        call,
        commits,
        pending ->
            commits.commit(
                moving(call, commits.store(), graphs, new Reads(call, pending)), pending));
  }

  private static Write moving(Call call, Store to, List<Term> graphs, Reads reads) {
    Map<Term, String> homes = new HashMap<>();
    long yielding = 0;
    for (Term graph : graphs) {
      int home = call.catalog().home(graph);
      if (home != GraphHomes.NONE && home != to.id()) {
        if (call.catalog().layout().shardsOf(home).isEmpty() || reads.existed(graph)) {
          throw new HindsightException(
              ErrorCode.CONFLICT,
              "the graph %s is of store %s, which has triples in it or is dropped, so store %s cannot take it"
                  .formatted(graph, call.catalog().layout().store(home).name(), to.name()));
        }
        yielding |= 1L << home;
      }
      homes.put(graph, to.name());
    }
    // The write renews those stores' prefixes, so one that they claimed meanwhile would be lost.
    reads.graphNames(yielding);
    return Write.EMPTY.withHomes(homes).repairing(new Write.Repair(yielding, 0, List.of()));
  }
}

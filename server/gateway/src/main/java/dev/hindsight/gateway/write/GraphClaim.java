package dev.hindsight.gateway.write;

import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.writer.Write;
import java.util.Map;

/** Gives a home to a graph that no update can name. */
public final class GraphClaim {
  private GraphClaim() {}

  /** Makes the request's store the graph's home, and returns the version. */
  public static long run(Call call, Commits commits, Term graph) {
    if (commits.hasKey()) {
      commits.fingerprint(TokenSecrets.newDigest().digest(graph.bytes()));
    }
    Write write = Write.EMPTY.withHomes(Map.of(graph, commits.store().name()));
    return Attempts.run(call, commits, pending -> commits.commit(write, pending));
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.catalog.PrimaryVersion;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.SourceCommand;
import dev.hindsight.cli.client.StoredQuery;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cluster single settings of another. A query, a source or a schema that it refuses is only
 * told of, since the data matters more.
 */
record SettingsClient(GatewayClient client) {
  /** These refusals are about the cluster or the token, and not about one setting. */
  private static final Set<ErrorCode> OF_ALL =
      Set.of(
          ErrorCode.UNAUTHENTICATED,
          ErrorCode.FORBIDDEN,
          ErrorCode.STANDBY,
          ErrorCode.CONFLICT,
          ErrorCode.UNKNOWN_STORE);

  /** Says whose settings come next, so that nobody gives it earlier ones any more. */
  void announce(PrimaryVersion version) throws IOException {
    claimIfKnown("version", version.text());
  }

  /** Has its paths reach the same graphs. */
  void addGraphBases(List<String> wanted, SavedSettings present) throws IOException {
    for (String base : wanted) {
      if (!present.graphBases().contains(base)) {
        claim("base", base);
      }
    }
  }

  /** Keeps stores on their own nodes. Do so before they get data. */
  void confine(Collection<String> stores, SavedSettings present) throws IOException {
    for (String store : stores) {
      if (!present.noCopy().contains(store)) {
        claim("no-copy", store);
      }
    }
  }

  /** Undoes {@link #confine}. A store that the cluster's own operator has confined stays so. */
  void release(String store) throws IOException {
    claimIfKnown("copy", store);
  }

  void setSchema(List<String> graphs) throws IOException {
    attempt("--schema", () -> claim("schema", String.join("\n", graphs)));
  }

  /** Its text and its owner stay exactly as they are. */
  void put(StoredQuery query) throws IOException {
    attempt(
        "named query " + query.name(),
        () -> {
          if (!claimIfKnown("query", query.text(), "name", query.name(), "owner", query.owner())) {
            query.putInto(client);
          }
        });
  }

  /** Sets a source that is not used yet, whatever addresses the cluster allows so far. */
  void keepSource(String store, String order, boolean replaces) throws IOException {
    IORunnable set =
        () -> {
          if (!claimIfKnown("source", order, "store", store)) {
            client.json(SourceCommand.setting(client, store, order));
          }
        };
    if (!attemptSource(store, order, set) && replaces) {
      // The former one would undo the writes that have come since.
      removeSource(store);
    }
  }

  /** Sets a source as an operator would, and says whether the cluster has taken it. */
  boolean setSource(String store, String order) throws IOException {
    return attemptSource(
        store, order, () -> client.json(SourceCommand.setting(client, store, order)));
  }

  void removeSource(String store) throws IOException {
    remove(() -> client.json(client.request(SourceCommand.pathOf(store)).DELETE()));
  }

  void remove(StoredQuery query) throws IOException {
    remove(() -> query.removeFrom(client));
  }

  /** Another follower may have been first. */
  private static void remove(IORunnable removal) throws IOException {
    try {
      removal.run();
    } catch (HindsightException refusal) {
      if (refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
    }
  }

  /** Says how old a store's data is. Do so after it has that data. */
  void noteRefresh(String store, SavedSettings.Refresh last) throws IOException {
    claimIfKnown(
        "refresh",
        store,
        "age",
        Math.max(0, Time.epochMillis() - last.millis()),
        "triples",
        last.triples(),
        "deleted",
        last.deleted(),
        "added",
        last.added());
  }

  static void tellSourceLeftOut(String store, String order, String why) {
    System.err.printf(
        "The source of store %s is left out: %s. It was %s; 'hindsight source set' sets it.%n",
        store, why, order);
  }

  private static boolean attemptSource(String store, String order, IORunnable step)
      throws IOException {
    String refusal = refusalOf(step);
    if (refusal != null) {
      tellSourceLeftOut(store, order, refusal);
    }
    return refusal == null;
  }

  private static void attempt(String what, IORunnable step) throws IOException {
    String refusal = refusalOf(step);
    if (refusal != null) {
      System.err.printf("The backup's %s is left out: %s.%n", what, refusal);
    }
  }

  private static @Nullable String refusalOf(IORunnable step) throws IOException {
    try {
      step.run();
      return null;
    } catch (HindsightException refusal) {
      if (Transfers.mayPass(refusal) || OF_ALL.contains(refusal.code())) {
        throw refusal;
      }
      return Usage.describe(refusal);
    }
  }

  /** False at a gateway of release 0.6.0 or before, which lacks the request. */
  private boolean claimIfKnown(String kind, String body, Object... namesAndValues)
      throws IOException {
    try {
      claim(kind, body, namesAndValues);
      return true;
    } catch (HindsightException refusal) {
      if (refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
      return false;
    }
  }

  private void claim(String kind, String body, Object... namesAndValues) throws IOException {
    client.json(
        client
            .request("/claim/" + kind, namesAndValues)
            .header("Content-Type", "text/plain; charset=utf-8")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }
}

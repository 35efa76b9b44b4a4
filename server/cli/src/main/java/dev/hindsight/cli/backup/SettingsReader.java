package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.PrimaryVersion;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.StoredQuery;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's {@link SavedSettings}. Asking again is cheap while they stay the same. */
final class SettingsReader {
  /**
   * The settings at one version.
   *
   * @param millis the version has every write that was acknowledged by this time of day
   * @param digest changes with the settings, and with the stores and the level
   * @param gateways the addresses of all the cluster's gateways. None below level 3
   * @param primaryVersion the latest whose settings the cluster, as a standby, has begun to get
   */
  record Snapshot(
      long era,
      long version,
      long millis,
      String digest,
      List<String> gateways,
      PrimaryVersion primaryVersion,
      SavedSettings settings) {}

  private final GatewayClient client;
  private @Nullable Snapshot last;

  /** They stand in for the named queries of an earlier release's gateway that cannot list them. */
  private @Nullable List<StoredQuery> knownQueries;

  SettingsReader(GatewayClient client) {
    this(client, null);
  }

  /** For a cluster that is known to have had these queries. */
  SettingsReader(GatewayClient client, @Nullable List<StoredQuery> known) {
    this.client = client;
    knownQueries = known;
  }

  synchronized Snapshot read() {
    Snapshot now = Transfers.remote(this::ask);
    last = now;
    knownQueries = now.settings.queries();
    return now;
  }

  private Snapshot ask() throws IOException {
    long millis = Time.epochMillis();
    JsonNode answer;
    try {
      answer = client.json(client.request("/settings", "known", last == null ? null : last.digest));
    } catch (HindsightException refusal) {
      if (refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
      return gather(millis);
    }
    JsonNode given = answer.path("settings");
    return new Snapshot(
        answer.required("era").asLong(),
        answer.required("version").asLong(),
        millis,
        answer.required("digest").asText(),
        gatewaysIn(answer),
        PrimaryVersion.parse(answer.required("primaryVersion").asText()),
        given.isMissingNode()
            ? requireNonNull(last).settings
            : settingsOf(
                given,
                Backup.texts(given.required("noCopy")),
                queriesIn(given.required("queries")),
                given.required("sources"),
                millis));
  }

  private static List<StoredQuery> queriesIn(JsonNode array) {
    return array
        .valueStream()
        .map(
            each ->
                new StoredQuery(
                    each.required("name").asText(),
                    each.required("text").asText(),
                    each.required("owner").asText()))
        .toList();
  }

  /** From the answer of {@code /stores} or {@code /settings}. */
  static List<String> gatewaysIn(JsonNode answer) {
    return answer.path("level").asInt() >= Release.THIRD_LEVEL
        ? Backup.texts(answer.path("gateways"))
        : List.of();
  }

  private static SavedSettings settingsOf(
      JsonNode names,
      List<String> noCopy,
      @Nullable List<StoredQuery> queries,
      Iterable<JsonNode> sources,
      long millis) {
    Map<String, String> orders = new TreeMap<>();
    Map<String, SavedSettings.Refresh> refreshes = new TreeMap<>();
    for (JsonNode source : sources) {
      String store = source.required("store").asText();
      orders.put(store, source.required("source").toString());
      if (source.has("ageSeconds")) {
        refreshes.put(store, SavedSettings.Refresh.of(source, millis));
      }
    }
    return new SavedSettings(
        Backup.texts(names.path("graphBases")),
        noCopy,
        queries,
        orders,
        Backup.texts(names.path("schema")),
        refreshes);
  }

  /**
   * A gateway of release 0.6.0 or before has them in three documents. The version comes from the
   * first, so the settings are no older than it.
   */
  private Snapshot gather(long millis) throws IOException {
    JsonNode listing = BaseBackup.listing(client);
    long era = Collections.max(Backup.eras(listing).keySet());
    long version = listing.required("version").asLong();
    Map<String, JsonNode> confined = Backup.readable(listing);
    confined.values().removeIf(store -> !store.path("noCopy").asBoolean());
    boolean hasAll = listing.path("level").asInt() >= Release.THIRD_LEVEL;
    boolean moved = last == null || last.era != era || last.version != version;
    SavedSettings settings =
        settingsOf(
            listing,
            List.copyOf(confined.keySet()),
            !hasAll ? List.of() : moved ? listedQueries() : knownQueries,
            hasAll ? client.json(client.request("/sources")) : List.of(),
            millis);
    return new Snapshot(
        era,
        version,
        millis,
        era + "-" + version,
        gatewaysIn(listing),
        PrimaryVersion.NONE,
        settings);
  }

  private @Nullable List<StoredQuery> listedQueries() throws IOException {
    try {
      return StoredQuery.allOf(client);
    } catch (HindsightException | IOException failure) {
      if (Transfers.mayPass(failure)) {
        throw failure;
      }
      System.err.println(
          "The gateway cannot list its named queries, so their changes are left out until it is upgraded: "
              + Usage.describe(failure));
      return knownQueries;
    }
  }
}

package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a backup was last added to from.
 *
 * @param url the gateway's address, at which a promotion looks for the old primary
 * @param gateways those of all its cluster's gateways, where it looks next. None below level 3
 * @param graphBases those under which that cluster has named the graphs of paths
 * @param noCopy the stores whose data must stay on their own nodes
 * @param sources those that its stores follow
 * @param schema the graphs that it reasons by, or none if it names none
 */
record Origin(
    String url,
    List<String> gateways,
    List<String> graphBases,
    List<String> noCopy,
    SavedQueries queries,
    SavedSources sources,
    List<String> schema) {
  private static final SealedFile FILE = new SealedFile("backup origin", 1);
  private static final String NAME = "origin";

  /** So many fit in a header that passes a balancer. */
  private static final int MOST_ADDRESSES = 64;

  static Origin of(GatewayClient client) {
    JsonNode listing = BaseBackup.listing(client);
    return of(client, listing, SavedQueries.of(client, listing));
  }

  /** For a caller that needs no queries, which may be megabytes. */
  static Origin withoutQueries(GatewayClient client) {
    return of(client, BaseBackup.listing(client), SavedQueries.NONE);
  }

  private static Origin of(GatewayClient client, JsonNode listing, SavedQueries queries) {
    Map<String, JsonNode> stores = Backup.readable(listing);
    stores.values().removeIf(store -> !store.path("noCopy").asBoolean());
    return new Origin(
        client.url(),
        listing.path("level").asInt() >= Release.THIRD_LEVEL
            ? Backup.texts(listing.path("gateways"))
            : List.of(),
        Backup.texts(listing.path("graphBases")),
        List.copyOf(stores.keySet()),
        queries,
        SavedSources.of(client, listing.path("level").asInt()),
        Backup.texts(listing.path("schema")));
  }

  /** Null for a backup of release 0.4.0 or before. */
  static @Nullable Origin read(Path folder) {
    if (!Files.exists(folder.resolve(NAME))) {
      return null;
    }
    try {
      Decoder in = FILE.read(folder.resolve(NAME));
      String url = in.string();
      List<String> graphBases = in.list(Decoder::string);
      List<String> noCopy = in.list(Decoder::string);
      List<String> gateways = in.hasMore() ? in.list(Decoder::string) : List.of();
      return new Origin(
          url,
          gateways,
          graphBases,
          noCopy,
          in.hasMore() ? SavedQueries.decode(in) : SavedQueries.NONE,
          in.hasMore() ? SavedSources.decode(in) : SavedSources.NONE,
          in.hasMore() ? in.list(Decoder::string) : List.of());
    } catch (IOException failure) {
      throw new Damaged(
          Usage.describe(failure)
              + "; it holds no quads, so delete it, and give this cluster the old one's --graph-base, --no-copy, --schema and named queries",
          -1);
    }
  }

  void write(Path folder) throws IOException {
    FILE.write(
        folder.resolve(NAME),
        out -> {
          out.string(url).list(graphBases, Encoder::string).list(noCopy, Encoder::string);
          // They come last, where release 0.5.0 does not look.
          if (!gateways.isEmpty()
              || !queries.all().isEmpty()
              || !sources.equals(SavedSources.NONE)
              || !schema.isEmpty()) {
            queries.encode(out.list(gateways, Encoder::string));
            sources.encode(out);
            out.list(schema, Encoder::string);
          }
        });
  }

  /** Where a promotion looks for the old primary, in order. */
  List<String> addresses() {
    return Stream.concat(Stream.of(url), gateways.stream())
        .distinct()
        .limit(MOST_ADDRESSES)
        .toList();
  }

  /** Has another cluster's paths reach the same graphs. */
  void giveGraphBases(GatewayClient client) throws IOException {
    give(client, "base", graphBases, withoutQueries(client).graphBases);
  }

  /** Keeps some stores of another cluster on their nodes too. Do so before they get data. */
  void giveNoCopy(GatewayClient client, Collection<String> stores) throws IOException {
    give(
        client,
        "no-copy",
        noCopy.stream().filter(stores::contains).toList(),
        withoutQueries(client).noCopy);
  }

  /** Has another cluster reason by the same graphs, unless it has named its own. */
  void restoreSchema(GatewayClient client) throws IOException {
    if (schema.isEmpty()) {
      return;
    }
    List<String> own = withoutQueries(client).schema;
    if (own.isEmpty()) {
      giveSchema(client);
    } else if (!own.equals(schema)) {
      System.err.println("The cluster keeps its own --schema, which differs from the backup's.");
    }
  }

  private void giveSchema(GatewayClient client) throws IOException {
    if (BaseBackup.listing(client).has("schema")) {
      give(client, "schema", List.of(String.join("\n", schema)), List.of());
    } else {
      System.err.println("The backup's --schema is left out: it needs release 0.6.0.");
    }
  }

  /**
   * Gives a standby all these, the named queries and the sources. It fails until the standby has
   * each {@code --no-copy} store.
   *
   * @param earlier what it was last given, if that is known
   */
  void giveSettings(GatewayClient client, @Nullable Origin earlier) throws IOException {
    giveNoCopy(client, noCopy);
    giveGraphBases(client);
    queries.follow(client, earlier == null ? SavedQueries.NONE : earlier.queries);
    sources.mirror(client, withoutQueries(client).sources);
    if (!schema.equals(earlier == null ? List.of() : earlier.schema)) {
      giveSchema(client);
    }
  }

  private static void give(
      GatewayClient client, String setting, List<String> values, List<String> known)
      throws IOException {
    for (String value : values) {
      if (!known.contains(value)) {
        client.json(
            client
                .request("/claim/" + setting)
                .header("Content-Type", "text/plain")
                .POST(HttpRequest.BodyPublishers.ofString(value)));
      }
    }
  }
}

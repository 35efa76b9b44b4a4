package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.SealedFile;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a backup was last added to from.
 *
 * @param url the gateway's address, at which a promotion looks for the old primary
 * @param graphBases those under which that cluster has named the graphs of paths
 */
record Origin(String url, List<String> graphBases) {
  private static final SealedFile FILE = new SealedFile("backup origin", 1);
  private static final String NAME = "origin";

  static Origin of(GatewayClient client) {
    return new Origin(client.url(), Backup.texts(BaseBackup.listing(client).path("graphBases")));
  }

  /** Null for a backup of release 0.4.0 or before. */
  static @Nullable Origin read(Path folder) {
    if (!Files.exists(folder.resolve(NAME))) {
      return null;
    }
    try {
      Decoder in = FILE.read(folder.resolve(NAME));
      return new Origin(in.string(), in.list(Decoder::string));
    } catch (IOException failure) {
      throw new Damaged(
          Usage.describe(failure)
              + "; it holds no data, so delete it, and give this cluster the old one's --graph-base",
          -1);
    }
  }

  void write(Path folder) throws IOException {
    FILE.write(folder.resolve(NAME), out -> out.string(url).list(graphBases, Encoder::string));
  }

  /** Has another cluster's paths reach the same graphs. */
  void giveGraphBases(GatewayClient client) throws IOException {
    List<String> known = of(client).graphBases;
    for (String base : graphBases) {
      if (!known.contains(base)) {
        client.json(
            client
                .request("/claim/base")
                .header("Content-Type", "text/plain")
                .POST(HttpRequest.BodyPublishers.ofString(base)));
      }
    }
  }
}

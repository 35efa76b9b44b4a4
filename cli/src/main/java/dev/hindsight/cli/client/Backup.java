package dev.hindsight.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A backup's folder: the data, this manifest, and the SHA-256 of both as {@code sha256sum} writes
 * them. The sums are written last, so a folder without them is no backup.
 *
 * @param graphs for each store, in order, the graphs whose home it is
 */
record Backup(int format, long version, long bytes, Map<String, List<String>> graphs) {
  static final int FORMAT = 1;
  static final String DATA = "data.nq.gz";
  private static final String MANIFEST = "backup.json";
  private static final String SUMS = "SHA256SUMS";

  /** Reads the whole backup, and refuses one that is unfinished or damaged. */
  static Backup read(Path folder) throws IOException {
    Usage.require(Files.isDirectory(folder), folder + " is not a folder");
    for (String name : List.of(SUMS, MANIFEST, DATA)) {
      Usage.require(
          Files.exists(folder.resolve(name)),
          folder + " is not a finished backup: it has no " + name);
    }
    List<String> sums = TextFiles.read(folder.resolve(SUMS)).lines().toList();
    Path file = folder.resolve(MANIFEST);
    requireIntact(folder, MANIFEST, sums);
    try {
      JsonNode tree = ConfigJson.MAPPER.readTree(TextFiles.read(file));
      Usage.require(tree.path("format").asInt() == FORMAT, file + " is not of format " + FORMAT);
      requireIntact(folder, DATA, sums);
      return ConfigJson.MAPPER.treeToValue(tree, Backup.class);
    } catch (JsonProcessingException failure) {
      throw Usage.error(file + " is malformed: " + failure.getOriginalMessage());
    }
  }

  private static void requireIntact(Path folder, String name, List<String> sums)
      throws IOException {
    Usage.require(
        sums.contains(sumLine(folder, name)),
        folder.resolve(name) + " is cut short or damaged: it does not match " + SUMS);
  }

  private static String sumLine(Path folder, String name) throws IOException {
    try (InputStream file = Files.newInputStream(folder.resolve(name))) {
      return DigestUtils.sha256Hex(file) + "  " + name;
    }
  }

  /** Finishes a backup whose data has been written. */
  void write(Path folder) throws IOException {
    Folders.sync(folder.resolve(DATA));
    TextFiles.writePrivate(folder.resolve(MANIFEST), ConfigJson.pretty(this) + "\n");
    TextFiles.writePrivate(
        folder.resolve(SUMS), sumLine(folder, MANIFEST) + "\n" + sumLine(folder, DATA) + "\n");
  }

  /** One store, or for null all, each with its graphs. */
  static Map<String, List<String>> graphsOf(GatewayClient client, @Nullable String only)
      throws IOException {
    JsonNode listing = client.json(client.request("/stores"));
    Usage.require(
        only != null || listing.path("all").asBoolean(),
        "the token must be able to read every store");
    Map<String, List<String>> graphs = new LinkedHashMap<>();
    for (JsonNode store : listing.path("stores")) {
      graphs.put(
          store.path("name").asText(),
          store.required("graphs").valueStream().map(JsonNode::asText).toList());
    }
    if (only != null) {
      Usage.require(
          graphs.containsKey(only), "there is no store " + only + " that the token may read");
      graphs.keySet().retainAll(Set.of(only));
    }
    return graphs;
  }
}

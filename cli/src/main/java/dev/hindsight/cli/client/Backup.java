package dev.hindsight.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.config.Json;
import dev.hindsight.cli.config.TextFiles;
import dev.hindsight.cli.config.Usage;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a backup's folder holds beside its data. This file is written last, so a folder without it
 * is no backup.
 *
 * @param graphs for each store, in order, the graphs whose home it is
 */
record Backup(int format, long version, long bytes, Map<String, List<String>> graphs) {
  static final int FORMAT = 1;
  static final String DATA = "data.nq.gz";
  private static final String MANIFEST = "backup.json";

  static Backup read(Path folder) throws IOException {
    Path file = folder.resolve(MANIFEST);
    Usage.require(Files.exists(file), folder + " is not a finished backup: it has no " + MANIFEST);
    try {
      JsonNode tree = Json.MAPPER.readTree(TextFiles.read(file));
      Usage.require(tree.path("format").asInt() == FORMAT, file + " is not of format " + FORMAT);
      Backup backup = Json.MAPPER.treeToValue(tree, Backup.class);
      Usage.require(
          Files.size(folder.resolve(DATA)) == backup.bytes,
          folder.resolve(DATA) + " is not the size that the backup wrote");
      return backup;
    } catch (JsonProcessingException failure) {
      throw Usage.error(file + " is malformed: " + failure.getOriginalMessage());
    }
  }

  void write(Path folder) throws IOException {
    Folders.sync(folder.resolve(DATA));
    TextFiles.writePrivate(folder.resolve(MANIFEST), Json.pretty(this) + "\n");
  }

  /** The cluster's stores, each with its graphs. */
  static Map<String, List<String>> graphsOf(GatewayClient client) throws IOException {
    Map<String, List<String>> graphs = new LinkedHashMap<>();
    for (JsonNode store : client.json(client.request("/stores")).path("stores")) {
      graphs.put(
          store.path("name").asText(),
          store.required("graphs").valueStream().map(JsonNode::asText).toList());
    }
    return graphs;
  }
}

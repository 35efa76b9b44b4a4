package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Programs;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.model.Dump;
import dev.hindsight.faults.model.Editions;
import dev.hindsight.faults.model.Requests;
import dev.hindsight.faults.model.Stock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** A cluster of one node and another number of shards, into which backups are restored. */
final class SpareCluster implements AutoCloseable {
  private final Cluster cluster;
  private final Requests requests;
  private final int port;
  private final List<String> stores = new ArrayList<>();

  /** Starts nothing yet. */
  SpareCluster(Path folder, Requests requests, int port) {
    cluster = new Cluster(folder, null, null);
    this.requests = requests;
    this.port = port;
  }

  void start() throws IOException, InterruptedException {
    stores.addAll(requests.stores());
    stores.add(Stock.STORE);
    stores.add(Editions.STORE);
    String named = "--stores=" + String.join(",", stores);
    cluster.command("up", named, "--nodes=1", "--replicas=1", "--shards=3", "--port=" + port);
  }

  /** Adds the stores that the primary has got since. */
  void addNewStores() throws IOException, InterruptedException {
    for (String store : requests.stores()) {
      if (!stores.contains(store)) {
        cluster.command(
            "add-store", store, "--replicas=1", "--on", cluster.status().names().getFirst());
        stores.add(store);
      }
    }
  }

  void crashAndRestart() throws IOException, InterruptedException {
    cluster.kill(cluster.status().names());
    cluster.command("up");
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** What queries would give on all that it holds. */
  List<Backup.Answer> answers() throws IOException, InterruptedException {
    Path backup = cluster.folder().resolve("saved");
    Programs.run("rm", "-rf", backup);
    Programs.hindsight("backup", "--url", url(), backup);
    return answersOf(backup, requests);
  }

  /** What queries would give on a backup's base. */
  static List<Backup.Answer> answersOf(Path backup, Requests requests) throws IOException {
    try (var data = new GZIPInputStream(Files.newInputStream(backup.resolve("data.nq.gz")));
        var lines = new BufferedReader(new InputStreamReader(data, UTF_8))) {
      return Dump.answers(
          lines.lines().map(line -> line.replace(requests.prefix(), "")), requests.homes());
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}

package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Programs;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.model.Dump;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;

/**
 * Takes one backup after another, on a thread of its own, and restores the last that succeeded.
 * Half of them go through an {@link OldProxy}.
 */
public final class Backups implements AutoCloseable {
  private static final long PAUSE_SECONDS = 12;

  private final Workload workload;
  private final RunClock clock;
  private final Path folder;
  private final List<Backup> taken = new CopyOnWriteArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final FutureTask<Boolean> task = new FutureTask<>(this::repeat);

  /** Nothing is taken until {@link #start}. */
  public Backups(Workload workload, RunClock clock, Path folder) {
    this.workload = workload;
    this.clock = clock;
    this.folder = folder;
  }

  public void start() {
    Thread.ofPlatform().daemon().start(task);
  }

  private boolean repeat() throws IOException, InterruptedException {
    // Gateways that are added later also leave again, with no regard for a backup.
    List<Integer> gateways = workload.gateways().inUse();
    while (!stopped.await(PAUSE_SECONDS, TimeUnit.SECONDS)) {
      Path next = folder.resolve("next");
      int gateway = gateways.get(taken.size() % gateways.size());
      URI address = workload.gateways().address(gateway);
      if (taken.size() / gateways.size() % 2 == 0) {
        try (OldProxy proxy = new OldProxy(address)) {
          taken.add(take(gateway, proxy.url(), next));
        }
      } else {
        taken.add(take(gateway, address.toString(), next));
      }
      if (taken.getLast().exchange().succeeded()) {
        Programs.run("rm", "-rf", folder.resolve("last"));
        Files.move(next, folder.resolve("last"));
      }
      Programs.run("rm", "-rf", next);
    }
    return true;
  }

  private Backup take(int gateway, String url, Path target) throws InterruptedException {
    long start = clock.micros();
    try {
      Programs.hindsight("backup", "--url", url, target);
      long end = clock.micros();
      long version =
          new ObjectMapper()
              .readTree(target.resolve("backup.json").toFile())
              .path("version")
              .asLong();
      return new Backup(
          new Exchange(start, end, gateway, 200, "", "", "", version), false, read(target));
    } catch (IOException failure) {
      String code =
          Files.exists(target.resolve("SHA256SUMS")) ? Exchange.MALFORMED : Exchange.BROKEN;
      return failed(start, gateway, code, false, failure);
    }
  }

  private Backup failed(long start, int gateway, String code, boolean restored, IOException cause) {
    String detail = String.valueOf(cause.getMessage()).replace('\n', ' ');
    return new Backup(
        new Exchange(start, clock.micros(), gateway, 0, code, "", detail, 0), restored, List.of());
  }

  private List<Backup.Answer> read(Path backup) throws IOException {
    try (var data = new GZIPInputStream(Files.newInputStream(backup.resolve("data.nq.gz")));
        var lines = new BufferedReader(new InputStreamReader(data, UTF_8))) {
      return Dump.answers(
          lines.lines().map(line -> line.replace(workload.requests().prefix(), "")),
          workload.requests().homes());
    }
  }

  /** Begins no further backup. */
  @Override
  public void close() {
    stopped.countDown();
  }

  /**
   * After {@link #close}, gives all backups, followed by the last as a cluster of another size
   * holds it.
   *
   * @param port for that cluster's gateway
   */
  public List<Backup> restoreLast(int port) throws IOException, InterruptedException {
    try {
      task.get();
    } catch (ExecutionException failure) {
      throw new IOException("could not take backups: " + failure.getCause(), failure);
    }
    Optional<Exchange> last =
        taken.reversed().stream().map(Backup::exchange).filter(Exchange::succeeded).findFirst();
    if (last.isPresent()) {
      taken.add(restore(last.orElseThrow(), port));
    }
    return List.copyOf(taken);
  }

  private Backup restore(Exchange original, int port) throws InterruptedException {
    String url = "--url=http://127.0.0.1:" + port;
    String stores = String.join(",", workload.requests().stores());
    long start = clock.micros();
    try (Cluster fresh = new Cluster(folder.resolve("cluster"), null)) {
      fresh.command(
          "up", "--stores=" + stores, "--nodes=1", "--replicas=1", "--shards=3", "--port=" + port);
      Programs.hindsight("restore", url, folder.resolve("last"));
      Programs.hindsight("backup", url, folder.resolve("restored"));
      return new Backup(original, true, read(folder.resolve("restored")));
    } catch (IOException failure) {
      return failed(start, original.gateway(), Exchange.MALFORMED, true, failure);
    }
  }
}

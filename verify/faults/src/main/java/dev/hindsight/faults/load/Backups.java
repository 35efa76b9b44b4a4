package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.cluster.Programs;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import java.io.IOException;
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
          new Exchange(start, end, gateway, 200, "", "", "", version),
          Backup.Kind.BACKUP,
          SpareCluster.answersOf(target, workload.requests()));
    } catch (IOException failure) {
      String code =
          Files.exists(target.resolve("SHA256SUMS")) ? Exchange.MALFORMED : Exchange.BROKEN;
      return Backup.failed(Backup.Kind.BACKUP, start, clock.micros(), gateway, code, failure);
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
    long start = clock.micros();
    try (SpareCluster fresh =
        new SpareCluster(folder.resolve("cluster"), workload.requests(), port)) {
      fresh.start();
      Programs.hindsight("restore", "--url", fresh.url(), folder.resolve("last"));
      return new Backup(original, Backup.Kind.RESTORE, fresh.answers());
    } catch (IOException failure) {
      return Backup.failed(
          Backup.Kind.RESTORE,
          start,
          clock.micros(),
          original.gateway(),
          Exchange.MALFORMED,
          failure);
    }
  }
}

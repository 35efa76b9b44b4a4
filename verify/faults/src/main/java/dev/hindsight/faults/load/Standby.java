package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.cluster.Follower;
import dev.hindsight.faults.cluster.Programs;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Backup.Kind;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a growing backup and a standby that follows it, and kills both followers, and sometimes the
 * standby, every few seconds. Each time, the standby must hold exactly the version that it names.
 * In the end it is promoted, and the backup is restored to a time.
 */
public final class Standby implements AutoCloseable {
  private static final long ROUND_SECONDS = 20;
  private static final Pattern VERSION = Pattern.compile("(?:of|through) version (\\d+)");

  private final Workload workload;
  private final RunClock clock;
  private final Path folder;
  private final Path backup;
  private final SplittableRandom random;
  private final SpareCluster standby;
  private final Gateways gateway;
  private final List<Backup> seen = new CopyOnWriteArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final FutureTask<Boolean> task = new FutureTask<>(this::follow);

  /** Nothing runs until {@link #start}. */
  public Standby(Workload workload, RunClock clock, Path folder, int port, long seed)
      throws IOException, GeneralSecurityException {
    this.workload = workload;
    this.clock = clock;
    this.folder = folder;
    backup = folder.resolve("growing");
    random = new SplittableRandom(seed);
    standby = new SpareCluster(folder.resolve("standby"), workload.requests(), port);
    gateway = new Gateways(List.of(standby.url()), null, null, clock);
  }

  public void start() throws IOException, InterruptedException {
    standby.start();
    Programs.hindsight("backup", "--url", primary(), backup);
    Thread.ofPlatform().daemon().start(task);
  }

  private URI primary() {
    return workload.gateways().address(0);
  }

  private boolean follow() throws InterruptedException {
    while (stopped.getCount() > 0) {
      long start = clock.micros();
      try {
        try (Follower _ = new Follower(folder, "backup", primary(), backup);
            Follower _ = new Follower(folder, "restore", standby.url(), backup)) {
          stopped.await(ROUND_SECONDS, TimeUnit.SECONDS);
          standby.addNewStores();
          if (random.nextInt(4) == 0) {
            standby.crashAndRestart();
          }
        }
        compare();
      } catch (IOException failure) {
        seen.add(failed(Kind.STANDBY, start, clock.micros(), Exchange.MALFORMED, failure));
      }
    }
    return true;
  }

  private void compare() throws IOException, InterruptedException {
    JsonNode state = state();
    if (!state.has("through") || !state.path("unavailable").isEmpty()) {
      return;
    }
    List<Backup.Answer> answers = standby.answers();
    // The killed follower's last write may still have been under way.
    if (state.equals(state())) {
      long time = clock.microsAt(Instant.parse(state.path("time").asText()));
      add(Kind.STANDBY, time, clock.micros(), state.path("through").asLong(), answers);
    }
  }

  private JsonNode state() throws IOException, InterruptedException {
    return new ObjectMapper().readTree(gateway.manage(0, "GET", "/standby", "").body());
  }

  /** Stops both followers, so that the promotion has to fetch the later writes. */
  public void stop() throws IOException, InterruptedException {
    stopped.countDown();
    try {
      task.get();
    } catch (ExecutionException failure) {
      throw new IOException("could not keep a standby: " + failure.getCause(), failure);
    }
  }

  /**
   * For when the primary is no longer needed. Gives all that was compared.
   *
   * @param port for the gateway of the cluster that is restored to a time
   */
  public List<Backup> finish(int port) throws InterruptedException {
    List<Long> times =
        seen.stream()
            .map(Backup::exchange)
            .filter(Exchange::succeeded)
            .map(Exchange::start)
            .toList();
    promote();
    if (!times.isEmpty()) {
      int later = times.size() - 1 - random.nextInt(Math.max(1, times.size() - 1));
      restoreBetween(times.get(Math.max(0, later - 1)), times.get(later), port);
    }
    return List.copyOf(seen);
  }

  private void promote() throws InterruptedException {
    long start = clock.micros();
    try (standby) {
      String said =
          Programs.hindsight("promote", "--url", standby.url(), "--primary", primary(), backup);
      add(Kind.PROMOTION, start, clock.micros(), versionIn(said), standby.answers());
      Exchange taken = write(gateway);
      Exchange refused = write(workload.gateways());
      if (!taken.succeeded() || !refused.code().equals("STANDBY")) {
        throw new IOException(
            "the new primary answered a write with [%s], and the old with [%s]"
                .formatted(taken.describe(), refused.describe()));
      }
    } catch (IOException failure) {
      seen.add(failed(Kind.PROMOTION, start, clock.micros(), Exchange.MALFORMED, failure));
    }
  }

  private Exchange write(Gateways to) throws InterruptedException {
    Gateways.Request request =
        new Gateways.Request(
            "POST",
            "/update?",
            List.of("Content-Type", "application/sparql-update"),
            workload.requests().tokenUpdate(0, 0));
    return to.send(to.choose(), request, Exchange.DEADLINE_SECONDS, _ -> {}).exchange();
  }

  private void restoreBetween(long from, long to, int port) throws InterruptedException {
    Instant time = clock.instantAt((from + to) / 2).truncatedTo(ChronoUnit.MILLIS);
    try (SpareCluster fresh = new SpareCluster(folder.resolve("past"), workload.requests(), port)) {
      fresh.start();
      String said = Programs.hindsight("restore", "--url", fresh.url(), "--to", time, backup);
      // Commits are timed to the millisecond.
      long micros = clock.microsAt(time);
      add(Kind.RESTORE_TO_TIME, micros, micros + 1000, versionIn(said), fresh.answers());
    } catch (IOException failure) {
      seen.add(failed(Kind.RESTORE_TO_TIME, from, to, Exchange.BROKEN, failure));
    }
  }

  private static long versionIn(String said) throws IOException {
    Matcher version = VERSION.matcher(said);
    return Long.parseLong(
        version
            .results()
            .reduce((_, last) -> last)
            .orElseThrow(() -> new IOException("it named no version: " + said))
            .group(1));
  }

  private void add(Kind kind, long start, long end, long version, List<Backup.Answer> answers) {
    seen.add(new Backup(new Exchange(start, end, 0, 200, "", "", "", version), kind, answers));
  }

  private static Backup failed(Kind kind, long start, long end, String code, IOException cause) {
    return Backup.failed(kind, start, end, 0, code, cause);
  }

  @Override
  public void close() throws IOException {
    task.cancel(true);
    gateway.close();
    standby.close();
  }
}

package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.model.Editions;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Has a store follow the {@link SourceServer}, by a schedule and on request, and reads that store.
 */
public final class SourceClient {
  private static final String PATH = "/sources/" + Editions.STORE;

  /** Enough for a takeover, and for the longest wait after a failure. */
  private static final long SCHEDULE_MICROS = 30_000_000;

  private final Gateways gateways;
  private final SourceServer server;
  private final RunClock clock;
  private final Lock turn = new ReentrantLock();
  private final Collection<Following.Refresh> refreshes = new ConcurrentLinkedQueue<>();
  private final Collection<Following.Look> looks = new ConcurrentLinkedQueue<>();

  SourceClient(Gateways gateways, SourceServer server, RunClock clock) {
    this.gateways = gateways;
    this.server = server;
    this.clock = clock;
  }

  void start(Streams streams) throws IOException, InterruptedException {
    Exchange set = set();
    if (!set.succeeded()) {
      throw new IOException("could not set the source: " + set.describe());
    }
    streams.writes(1, random -> () -> step(random));
    streams.reads(
        8,
        random ->
            () ->
                look(
                    gateways.choose(),
                    random.nextBoolean() ? Read.Mode.DEFAULT : Read.Mode.STORES,
                    0));
  }

  private Exchange set() throws InterruptedException {
    String order = "{\"endpoint\": \"%s\", \"every\": \"1s\"}".formatted(server.address());
    return gateways.manage(gateways.choose(), "PUT", PATH, order).exchange();
  }

  /** Publishes an edition, and leaves some to the schedule. */
  private boolean step(SplittableRandom random) throws InterruptedException {
    if (!turn.tryLock()) {
      return false;
    }
    try {
      long edition = server.publish();
      if (random.nextInt(3) > 0) {
        Exchange refresh =
            gateways.manage(gateways.choose(), "POST", PATH + "/refresh", "").exchange();
        refreshes.add(new Following.Refresh(edition, refresh));
        if (refresh.code().equals("NOT_FOUND")) {
          // A forced start ends sources.
          set();
        }
      }
      return true;
    } finally {
      turn.unlock();
    }
  }

  private Following.Look look(int gateway, Read.Mode mode, long due) throws InterruptedException {
    List<String> lines = new CopyOnWriteArrayList<>();
    var request =
        new Gateways.Request(
            "POST",
            "/sparql?" + mode.parameters(),
            List.of("Content-Type", "application/sparql-query", "Accept", "text/csv"),
            Editions.QUERY);
    Exchange exchange =
        gateways.send(gateway, request, Exchange.DEADLINE_SECONDS, lines::add).exchange();
    var look =
        new Following.Look(
            lines.size() == 2 ? lines.getLast() : "", server.edition(), due, exchange);
    looks.add(look);
    return look;
  }

  /**
   * Leaves one more edition to the schedule, and gives the record. Call it once the streams have
   * stopped.
   */
  public Following finish() throws InterruptedException {
    long last = server.publish();
    while (!Editions.delivery(last).canBeRead()) {
      last = server.publish();
    }
    long end = clock.micros() + SCHEDULE_MICROS;
    while (clock.micros() < end
        && Editions.shownBy(look(gateways.choose(), Read.Mode.DEFAULT, 0).row()) != last) {
      Thread.sleep(200);
    }
    for (int gateway : gateways.inUse()) {
      look(gateway, Read.Mode.STORES, last);
    }
    return new Following(List.copyOf(refreshes), List.copyOf(looks));
  }
}

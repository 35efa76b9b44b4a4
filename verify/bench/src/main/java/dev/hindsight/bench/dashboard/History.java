package dev.hindsight.bench.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.driver.RealTime;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The writes of reports, and the version at which each took effect. Any thread may use this.
 *
 * <p>A write of unknown outcome is sent again until it is acknowledged, and its report is never
 * written after that. So it shows from exactly one version on, which reads of earlier versions
 * find.
 */
public final class History {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** One write, of whose three outcomes exactly one must be told. */
  public final class Write {
    private final long serial;
    private final Writer.Edit edit;
    private final long absentAt = acknowledged.get();

    private Write(long serial, Writer.Edit edit) {
      this.serial = serial;
      this.edit = edit;
    }

    public byte[] form() {
      return Writer.form(reports, edit);
    }

    public void acknowledged(long version) {
      History.this.acknowledged(version);
      synchronized (History.this) {
        writer.release(edit);
        commit(version);
      }
    }

    public void refused() {
      synchronized (History.this) {
        writer.release(edit);
        close();
      }
    }

    public void unknown() {
      Thread.startVirtualThread(this::settle);
    }

    private void settle() {
      long deadline = RealTime.nanos() + PATIENCE.toNanos();
      long absent = absentAt;
      long present = Long.MAX_VALUE;
      settling.acquireUninterruptibly();
      while (present - absent > 1 && RealTime.nanos() - deadline < 0) {
        try {
          if (present == Long.MAX_VALUE) {
            present = server.post(form()).version();
          } else {
            long middle = absent + (present - absent) / 2;
            String subject = "VALUES ?report { <" + Reports.iri(edit.id()) + "> }";
            Server.Reply reply = server.post(revisionsForm(subject, "&version=" + middle));
            if (Objects.equals(revisions(reply).get(edit.id()), edit.to())) {
              present = middle;
            } else {
              absent = middle;
            }
          }
        } catch (IOException failed) {
          if (String.valueOf(failed.getMessage()).contains("VERSION_GONE")) {
            break;
          }
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
      settling.release();
      synchronized (History.this) {
        if (present - absent > 1) {
          doubts.add(new Doubt(edit.id(), absent, present));
        }
        commit(present);
      }
    }

    private void commit(long version) {
      writer.applied(edit);
      committed.add(new Commit(version, serial, edit));
      close();
    }

    private void close() {
      open.remove(serial);
      History.this.notifyAll();
    }
  }

  private record Commit(long version, long serial, Writer.Edit edit) {}

  /** A write that may or may not show between two versions. */
  private record Doubt(int id, long absent, long present) {}

  private final Reports reports;
  private final Server server;
  private final Map<Integer, Integer> revisions;
  private final Writer writer;
  private final AtomicLong acknowledged;
  private final Semaphore settling = new Semaphore(16);
  private final TreeSet<Long> open = new TreeSet<>();
  private final List<Doubt> doubts = new ArrayList<>();
  private final PriorityQueue<Commit> committed =
      new PriorityQueue<>(
          Comparator.comparingLong(Commit::version).thenComparingLong(Commit::serial));
  private volatile long begun;

  /** Asks the server what earlier runs have written. */
  History(Reports reports, Server server) throws IOException {
    Server.Reply reply = server.post(revisionsForm("", ""));
    this.reports = reports;
    this.server = server;
    this.revisions = revisions(reply);
    this.writer = new Writer(reports, revisions);
    this.acknowledged = new AtomicLong(reply.version());
  }

  public synchronized Write next(SplittableRandom random) {
    Write write = new Write(begun, writer.next(random));
    open.add(write.serial);
    begun = write.serial + 1;
    return write;
  }

  /** Notes any write's version, which panels that are sent from now on must have reached. */
  public void acknowledged(long version) {
    acknowledged.accumulateAndGet(version, Math::max);
  }

  long lastAcknowledged() {
    return acknowledged.get();
  }

  /** The number of writes so far. No answer that has arrived can show a later one. */
  long begun() {
    return begun;
  }

  synchronized Map<Integer, Integer> revisions() {
    return new HashMap<>(revisions);
  }

  /** Waits for the outcomes of the first so many writes, then hands over those up to a version. */
  synchronized List<Model.Change> take(long writes, long version) throws InterruptedException {
    while (!open.isEmpty() && open.first() < writes) {
      wait();
    }
    List<Model.Change> changes = new ArrayList<>();
    while (!committed.isEmpty() && committed.element().version <= version) {
      Commit commit = committed.remove();
      Writer.Edit edit = commit.edit;
      changes.add(
          new Model.Change(
              commit.version,
              Writer.state(reports, edit.id(), edit.from()),
              Writer.state(reports, edit.id(), edit.to())));
    }
    return changes;
  }

  /** Whether it could not be found out which writes that version has. */
  synchronized boolean isInDoubt(long version) {
    return doubts.stream().anyMatch(it -> it.absent < version && version < it.present);
  }

  /** The number of reports that the server has at another revision than the writes left. */
  long audit() throws IOException {
    Map<Integer, Integer> stored = revisions(server.post(revisionsForm("", "")));
    Map<Integer, Integer> expected = revisions();
    synchronized (this) {
      for (Doubt doubt : doubts) {
        if (doubt.present == Long.MAX_VALUE) {
          stored.remove(doubt.id);
          expected.remove(doubt.id);
        }
      }
    }
    return stored.keySet().stream().filter(id -> !expected.containsKey(id)).count()
        + expected.entrySet().stream().filter(it -> !stored.entrySet().contains(it)).count();
  }

  private static byte[] revisionsForm(String restriction, String fields) {
    String text = "SELECT * { " + restriction + " ?report " + Reports.REVISION + " ?revision }";
    return ("query=" + URLEncoder.encode(text, UTF_8) + "&cache=off" + fields).getBytes(UTF_8);
  }

  private static Map<Integer, Integer> revisions(Server.Reply reply) throws IOException {
    Map<Integer, Integer> revisions = new HashMap<>();
    for (JsonNode row : JSON.readTree(reply.body()).path("results").path("bindings")) {
      String report = row.path("report").path("value").asText();
      if (revisions.put(Reports.id(report), row.path("revision").path("value").asInt()) != null) {
        throw new IOException(report + " has two revisions: did two drivers write at once?");
      }
    }
    return revisions;
  }
}

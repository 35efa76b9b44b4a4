package dev.hindsight.faults.load;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Gateways.Request;
import dev.hindsight.faults.model.Effects;
import dev.hindsight.faults.model.Requests;
import dev.hindsight.faults.model.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends single reads and writes, from any thread, and keeps the record of all. */
final class Recorder {
  private static final int MAX_ATTEMPTS = 4;
  private static final int ROWS_BEFORE_DAWDLING = 500;
  private static final List<String> QUERY_HEADERS =
      List.of("Content-Type", "application/sparql-query", "Accept", "text/csv");
  private static final List<String> GRAPH_HEADERS = List.of("Accept", "application/n-triples");

  /** When a write is sent again. */
  enum Repeat {
    NEVER,
    UNTIL_ACKNOWLEDGED,
    ALSO_AFTER_ACKNOWLEDGED;

    static Repeat any(SplittableRandom random) {
      return random.nextBoolean()
          ? NEVER
          : random.nextInt(4) > 0 ? UNTIL_ACKNOWLEDGED : ALSO_AFTER_ACKNOWLEDGED;
    }
  }

  /** Holds a reader up. */
  interface Pace {
    void after(long row) throws InterruptedException;
  }

  private final Gateways gateways;
  private final Requests requests;
  private final AtomicLong writeIds = new AtomicLong();
  private final Map<Long, String> datedKeys = new ConcurrentHashMap<>();
  private final Collection<Read> reads = new ConcurrentLinkedQueue<>();
  private final Collection<Write> writes = new ConcurrentLinkedQueue<>();

  Recorder(Gateways gateways, Requests requests) {
    this.gateways = gateways;
    this.requests = requests;
  }

  /** A scan is read slowly, so that faults land in the middle of it. */
  Read read(int gateway, View view, Mode mode) throws InterruptedException {
    return read(
        gateway,
        view,
        mode,
        row -> {
          if (row == ROWS_BEFORE_DAWDLING && view.equals(View.SCAN)) {
            Thread.sleep(Duration.ofSeconds(1));
          }
        });
  }

  Read read(int gateway, View view, Mode mode, Pace pace) throws InterruptedException {
    return read(gateway, view, mode, QUERY_HEADERS, pace, null);
  }

  Read readAt(Read.Past past, int gateway, View view, Mode mode) throws InterruptedException {
    return read(gateway, view, mode, QUERY_HEADERS, _ -> {}, past);
  }

  /** The token must be one that lacks just the view's hidden stores. */
  Read readAs(String token, int gateway, View view, Mode mode) throws InterruptedException {
    List<String> headers = new ArrayList<>(QUERY_HEADERS);
    headers.addAll(List.of("Authorization", "Bearer " + token));
    return read(gateway, view, mode, headers, _ -> {}, null);
  }

  private Read read(
      int gateway, View view, Mode mode, List<String> headers, Pace pace, Read.@Nullable Past past)
      throws InterruptedException {
    boolean isGet = view.shape() == View.Shape.GRAPH_GET;
    String parameters =
        mode.parameters()
            + requests.parameters(view)
            + (past == null ? "" : "version=" + past.version() + "&");
    Request request =
        isGet
            ? new Request("GET", requests.graphTarget(view.key(), false), GRAPH_HEADERS, "")
            : new Request("POST", "/sparql?" + parameters, headers, requests.query(view));
    Answered got = send(gateway, request, view, pace);
    Gateways.Reply reply = got.reply;
    return note(
        new Read(
            view, mode, reply.exchange(), reply.planSource(), reply.served(), got.answer, past));
  }

  record Answered(Gateways.Reply reply, Digest answer) {}

  Read note(Read read) {
    reads.add(read);
    return read;
  }

  /** Sends any request for a view, and leaves it out of the record. */
  Answered send(int gateway, Request request, View view, Pace pace) throws InterruptedException {
    boolean isGet = view.shape() == View.Shape.GRAPH_GET;
    AtomicReference<Digest> answer = new AtomicReference<>(Digest.NONE);
    AtomicLong lines = new AtomicLong();
    Gateways.Reply reply =
        gateways.send(
            gateway,
            request,
            view.deadlineSeconds(),
            line -> {
              long number = lines.getAndIncrement();
              if (number > 0 || isGet) {
                Digest row = Effects.ofRow(view, line.replace(requests.prefix(), ""));
                answer.accumulateAndGet(row, Digest::plus);
              }
              pace.after(number);
            });
    return new Answered(reply, requireNonNull(answer.get()));
  }

  private Request request(long id, Change change, Repeat repeat) {
    String method = "POST";
    String target = change.isBulk() ? "/load?" : "/update?";
    String type = change.isBulk() ? "application/n-quads" : "application/sparql-update";
    if (change instanceof Change.Unload) {
      target += "delete=true&";
    } else if (change instanceof Change.Patch) {
      type = "application/rdf-patch";
    } else if (change instanceof Change.Restock restock) {
      target = Stock.target(restock);
      type = "application/n-triples";
    } else if (change instanceof Change.Graph graph) {
      method = graph.method().name();
      target = requests.graphTarget(graph.graph(), change.isBulk());
      type = "application/n-triples";
    }
    List<String> headers = new ArrayList<>(List.of("Content-Type", type));
    if (repeat != Repeat.NEVER) {
      headers.addAll(List.of("Idempotency-Key", keyOf(id)));
    }
    return new Request(method, target, headers, requests.body(id, change));
  }

  /** Every attempt at a write has one key. Half of the writes have a dated one. */
  private String keyOf(long id) {
    return id % 2 == 0 ? datedKeys.computeIfAbsent(id, Recorder::datedKey) : requests.prefix() + id;
  }

  /** A UUID of version 7, so that the cluster never forgets that it was used. */
  private static String datedKey(long id) {
    long random = ThreadLocalRandom.current().nextLong() << Integer.SIZE >>> 2;
    return new UUID(RealTime.epochMillis() << 16 | 0x7000, Long.MIN_VALUE | (random ^ id))
        .toString();
  }

  Write write(int firstGateway, Change change, Repeat repeat) throws InterruptedException {
    long id = writeIds.incrementAndGet();
    Write write = new Write(id, change, attempts(firstGateway, id, change, repeat));
    writes.add(write);
    return write;
  }

  /** Sends a write that had a key again, and adds that to its record. */
  Write repeat(Write first) throws InterruptedException {
    List<Exchange> attempts = new ArrayList<>(first.attempts());
    attempts.addAll(
        attempts(gateways.choose(), first.id(), first.change(), Repeat.UNTIL_ACKNOWLEDGED));
    writes.remove(first);
    Write write = new Write(first.id(), first.change(), List.copyOf(attempts));
    writes.add(write);
    return write;
  }

  private List<Exchange> attempts(int firstGateway, long id, Change change, Repeat repeat)
      throws InterruptedException {
    Request request = request(id, change, repeat);
    List<Exchange> attempts = new ArrayList<>();
    int acknowledgementsWanted = repeat == Repeat.ALSO_AFTER_ACKNOWLEDGED ? 2 : 1;
    for (int gateway = firstGateway; ; gateway = gateways.choose()) {
      Gateways.Reply reply =
          change instanceof Change.Ballast
              ? gateways.sendUncounted(gateway, request, Exchange.DEADLINE_SECONDS, _ -> {})
              : gateways.send(gateway, request, Exchange.DEADLINE_SECONDS, _ -> {});
      attempts.add(reply.exchange());
      if (repeat == Repeat.NEVER
          || attempts.size() == MAX_ATTEMPTS
          || attempts.stream().filter(Exchange::succeeded).count() == acknowledgementsWanted) {
        break;
      }
      Thread.sleep(ThreadLocalRandom.current().nextInt(1000 * attempts.size()));
    }
    return List.copyOf(attempts);
  }

  /** Sends a write that must be refused. Any trace of it makes an answer wrong. */
  Exchange writeUnrecorded(String token, Change change) throws InterruptedException {
    Request plain = request(writeIds.incrementAndGet(), change, Repeat.NEVER);
    List<String> headers = new ArrayList<>(plain.headers());
    headers.addAll(List.of("Authorization", "Bearer " + token));
    Request request = new Request(plain.method(), plain.target(), headers, plain.body());
    return gateways.send(gateways.choose(), request, Exchange.DEADLINE_SECONDS, _ -> {}).exchange();
  }

  /** Notes a change that a command made between two times. */
  void commanded(Change change, long start, long end) {
    Exchange command = new Exchange(start, end, 0, 0, Exchange.BY_COMMAND, "", "", 0);
    writes.add(new Write(writeIds.incrementAndGet(), change, List.of(command)));
  }

  /** Writes data without which the run cannot go on. */
  void prepare(Change change) throws IOException, InterruptedException {
    Write write = write(0, change, Repeat.UNTIL_ACKNOWLEDGED);
    if (write.acknowledgement().isEmpty()) {
      throw new IOException(
          "could not write the first data: " + write.attempts().getLast().describe());
    }
  }

  /** It is left out of the record, so any trace of it makes an answer wrong. */
  void abandon(int gateway, Change.Load load, boolean chunked) throws InterruptedException {
    gateways.hangUp(gateway, requests.body(writeIds.incrementAndGet(), load), chunked);
  }

  /** Every receipt that the stores hold, or null if the query fails. */
  @Nullable List<String> receipts(int gateway) throws InterruptedException {
    Collection<String> lines = new ConcurrentLinkedQueue<>();
    Request query =
        new Request(
            "POST", "/sparql?" + Mode.STORES.parameters(), QUERY_HEADERS, requests.receipts());
    Gateways.Reply reply = gateways.send(gateway, query, Exchange.DEADLINE_SECONDS, lines::add);
    return reply.exchange().succeeded() ? lines.stream().skip(1).toList() : null;
  }

  List<Read> reads() {
    return List.copyOf(reads);
  }

  List<Write> writes() {
    return List.copyOf(writes);
  }
}

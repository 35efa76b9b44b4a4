package dev.hindsight.bench.driver;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.traffic.BulkFile;
import dev.hindsight.bench.traffic.Query;
import dev.hindsight.bench.traffic.Traffic;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sends traffic to SPARQL endpoints and checks every answer. Connections last across runs. */
public final class Driver implements AutoCloseable {
  private static final int CONNECT_BATCH = 64;
  private static final int AUDIT_ATTEMPTS = 5;
  private static final long SECOND_NANOS = 1_000_000_000;

  /**
   * How the driver connects.
   *
   * @param get whether queries are sent with GET instead of as posted forms
   * @param timeout after this, from its due time, a request has failed
   * @param resendAfter unless zero, a query whose connection is lost, or silent this long, before
   *     any response is sent again on another
   * @param equalShares whether every connection takes its turn. Otherwise a request goes to the
   *     endpoint with the fewest in hand
   * @param asProxy whether each request says in {@code X-Request-Start} when it was due
   */
  public record Options(
      int connections,
      int threads,
      boolean get,
      Duration timeout,
      Duration resendAfter,
      boolean equalShares,
      boolean asProxy) {
    public Options(int connections, int threads, boolean get, Duration timeout) {
      this(connections, threads, get, timeout, Duration.ZERO, false, false);
    }

    public Options {
      if (connections < 1 || threads < 1) {
        throw new IllegalArgumentException("the driver needs a connection and a thread");
      }
    }
  }

  /** The set time passed while the driver prepared. It has sent nothing, and can run again. */
  public static final class TooLate extends IllegalArgumentException {
    TooLate(@Nullable Instant startAt) {
      super("the driver was not ready by " + startAt);
    }
  }

  /** Hears of each second as it ends, on the thread that called {@link #run}. */
  @FunctionalInterface
  public interface Listener {
    void second(int elapsedSeconds, Tallies tallies);
  }

  /** A load that can be run once. One may be audited while the next runs, on another thread. */
  @FunctionalInterface
  public interface Prepared {
    Report run(@Nullable Instant startAt, Listener listener);
  }

  private final List<Endpoint> endpoints;
  private final Traffic traffic;
  private final Processes processes;
  private final BulkFile bulk = new BulkFile();
  private final EventLoopGroup loops;
  private final List<Pool> pools = new ArrayList<>();

  /** Connects. {@code processes} are the server's, if its CPU time is to be measured. */
  public Driver(List<Endpoint> endpoints, Traffic traffic, Processes processes, Options options)
      throws IOException {
    this.endpoints = endpoints;
    this.traffic = traffic;
    this.processes = processes;
    boolean epoll = Epoll.isAvailable();
    this.loops =
        new MultiThreadIoEventLoopGroup(
            Math.min(options.threads, options.connections),
            new DefaultThreadFactory("driver", true),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    var channelType = epoll ? EpollSocketChannel.class : NioSocketChannel.class;
    var inHand = new ConcurrentHashMap<Object, AtomicInteger>();
    loops.forEach(
        loop ->
            pools.add(
                new Pool(
                    (EventLoop) loop,
                    channelType,
                    options,
                    new Balancer<>(options.equalShares, inHand))));
    connect(options);
  }

  public List<Endpoint> endpoints() {
    return endpoints;
  }

  public Traffic traffic() {
    return traffic;
  }

  public Processes processes() {
    return processes;
  }

  /** Whoever loads or deletes the bulk file during a run must keep this up to date. */
  public BulkFile bulk() {
    return bulk;
  }

  public Report run(Load load, Listener listener) {
    return run(load, null, listener);
  }

  /** Runs the load, from a set time if several drivers are to start together, and audits it. */
  public Report run(Load load, @Nullable Instant startAt, Listener listener) {
    return prepare(List.of(load)).getFirst().run(startAt, listener);
  }

  /** Does beforehand all that these loads need, so that each can start the moment another ends. */
  public List<Prepared> prepare(List<Load> loads) {
    if (loads.stream().anyMatch(load -> load.rate() == 0 && load.clients() == 0)) {
      throw new IllegalArgumentException("the rate or the number of clients must be above 0");
    }
    return prepare(loads, null);
  }

  /** Prepares a run of dashboards beside a load, which may send nothing. */
  public Prepared prepare(Load load, Viewing viewing) {
    return prepare(List.of(load), viewing).getFirst();
  }

  private List<Prepared> prepare(List<Load> loads, @Nullable Viewing viewing) {
    traffic.prepare(loads.stream().mapToLong(Load::queries).sum());
    List<Prepared> prepared = new ArrayList<>();
    for (Load load : loads) {
      List<Sender> senders =
          pools.stream().map(it -> new Sender(it, traffic, bulk, load, viewing)).toList();
      prepared.add(
          (startAt, listener) -> {
            Report report = run(load, senders, startAt, listener);
            if (viewing != null) {
              viewing.dashboards().finish(report);
            }
            return report;
          });
    }
    // What was prepared is long-lived; moving it now keeps that work out of the measured time.
    System.gc();
    return prepared;
  }

  private Report run(
      Load load, List<Sender> senders, @Nullable Instant startAt, Listener listener) {
    int allSeconds = load.warmupSeconds() + load.seconds();
    Duration wait =
        startAt == null ? Duration.ofMillis(20) : Duration.between(RealTime.now(), startAt);
    if (wait.isNegative()) {
      throw new TooLate(startAt);
    }
    long start = RealTime.nanos() + wait.toNanos();
    for (int i = 0; i < senders.size(); i++) {
      senders.get(i).start(start, i, senders.size());
    }
    Report report = new Report();
    Map<String, Double> cpuBefore = Map.of();
    for (int second = 0; second < allSeconds; second++) {
      if (second == load.warmupSeconds()) {
        sleepUntil(start);
        cpuBefore = processes.cpuSecondsByRole();
      }
      sleepUntil(start + (second + 1) * SECOND_NANOS);
      report.timeline.add(drain(senders));
      listener.second(second + 1, report.timeline.getLast());
    }
    report.cpuSeconds.putAll(processes.cpuSecondsByRole());
    cpuBefore.forEach((role, used) -> report.cpuSeconds.merge(role, -used, Double::sum));
    senders.forEach(sender -> report.add(sender.finished().join()));
    report.timeline.getLast().add(drain(senders));
    report.seconds = load.seconds();
    report.offeredRate = load.rate();
    check(
        senders.stream().flatMap(it -> it.audit().stream()).toList(),
        load.fields(false),
        Tallies.AUDIT,
        report);
    return report;
  }

  /** Sends each query until it is answered, a few times at most, and counts it in the series. */
  public void check(List<Query> queries, String fields, String series, Report report) {
    int failures = 0;
    for (Query query : queries) {
      // An endpoint that stays down is not worth waiting for, query after query.
      for (int attempt = failures > AUDIT_ATTEMPTS ? AUDIT_ATTEMPTS : 1; ; attempt++) {
        try {
          checkOnce(endpoints.get(attempt % endpoints.size()), query, fields, series, report);
          break;
        } catch (IOException failed) {
          if (attempt == AUDIT_ATTEMPTS) {
            failures++;
            report.totals.get(series).count(Count.FAILED, 1);
            report.problem(query.shape() + ": " + failed.getMessage());
            break;
          }
          sleepUntil(RealTime.nanos() + attempt * SECOND_NANOS / 4);
        }
      }
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Waits for a time of {@link RealTime#nanos}. */
  public static void sleepUntil(long nanos) {
    for (long left = nanos - RealTime.nanos(); left > 0; left = nanos - RealTime.nanos()) {
      LockSupport.parkNanos(left);
    }
  }

  private void checkOnce(
      Endpoint endpoint, Query query, String fields, String series, Report report)
      throws IOException {
    long start = RealTime.nanos();
    int phase = bulk.phase();
    Answer answer = endpoint.ask(query, fields);
    Tally tally = report.totals.get(series);
    tally.answered((RealTime.nanos() - start) / 1000);
    if (query.judge(answer, bulk.since(phase)) == Query.Verdict.WRONG) {
      tally.count(Count.WRONG, 1);
      report.problem(Report.WRONG + query.describe(answer));
    }
  }

  private void connect(Options options) throws IOException {
    List<Connection.Frame> frames =
        endpoints.stream().map(endpoint -> new Connection.Frame(endpoint, options)).toList();
    List<ChannelFuture> batch = new ArrayList<>();
    for (int i = 0; i < options.connections; i++) {
      batch.add(pools.get(i % pools.size()).connect(frames.get(i / pools.size() % frames.size())));
      if (batch.size() < CONNECT_BATCH && i + 1 < options.connections) {
        continue;
      }
      for (ChannelFuture connecting : batch) {
        Throwable cause = connecting.awaitUninterruptibly().cause();
        if (cause != null) {
          close();
          throw new IOException(
              "cannot connect to " + endpoints + ": " + cause.getMessage(), cause);
        }
      }
      batch.clear();
    }
  }

  private static Tallies drain(List<Sender> senders) {
    Tallies sum = new Tallies();
    senders.stream().map(Sender::drain).toList().forEach(part -> sum.add(part.join()));
    return sum;
  }
}

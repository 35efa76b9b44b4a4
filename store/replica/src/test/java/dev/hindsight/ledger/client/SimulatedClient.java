package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.simulation.Simulator;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The real {@link ReadRound}, {@link FeedFollower} and {@link CommandSender}, in one simulated
 * process.
 */
public class SimulatedClient implements LedgerClient {
  private static final long LIMIT_MILLIS = 6_000;
  private static final long GAP_MICROS = 1_000;
  private static final long LOOK_UP_MILLIS = 200;

  private static final class Timer extends CompletableFuture<Void>
      implements ScheduledFuture<Void> {
    @Override
    public boolean cancel(boolean interrupt) {
      return complete(null);
    }

    @Override
    public long getDelay(TimeUnit unit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int compareTo(Delayed other) {
      throw new UnsupportedOperationException();
    }
  }

  /** It never starts a thread. */
  private final class Loop extends ScheduledThreadPoolExecutor {
    Loop() {
      super(0);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      Timer timer = new Timer();
      host.afterMicros(
          unit.toMicros(delay),
          () -> {
            if (!timer.isDone()) {
              task.run();
            }
          });
      return timer;
    }

    /** Its result is never read. */
    @Override
    @SuppressWarnings("unchecked")
    public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
      FutureTask<V> call = new FutureTask<>(task);
      Runnable rethrowing =
          () -> {
            call.run();
            call.resultNow();
          };
      return (ScheduledFuture<V>) schedule(rethrowing, delay, unit);
    }
  }

  private final Simulator.Host host;
  private final RandomGenerator random;
  private final Loop loop = new Loop();
  private final FollowedCatalog followed = new FollowedCatalog();
  private final MemberCalls members;
  private final FeedFollower follower;
  private final CommandSender sender;
  private final long readerId;
  private RoundRouter rounds;
  private Consumer<String> routes = _ -> {};
  private Catalog latest;
  private GatewayWitness witness;

  public SimulatedClient(Simulator.Host host, List<String> names, RandomGenerator random) {
    this.host = host;
    this.random = random;
    members = new MemberCalls(host, names);
    readerId = random.nextLong(Long.MAX_VALUE);
    follower = new FeedFollower(host, host, followed, readerId, new FeedFollower.Observer() {});
    sender =
        new CommandSender(
            host,
            host,
            new Relays(host, host, List.of()),
            shuffled(),
            GAP_MICROS,
            LIMIT_MILLIS,
            _ -> {});
    sender.checkMajorityWith(
        () -> latest == null ? CompletableFuture.completedFuture(null) : snapshot());
  }

  /** As a gateway's, to which the feed is pushed. */
  public SimulatedClient following(GatewayWitness own) {
    witness = own;
    own.follow(this);
    followed.listen(
        new CommitListener() {
          @Override
          public void changed(Change change, Catalog after) {}

          @Override
          public void jumped(Catalog to) {}
        });
    return this;
  }

  /** Makes its process a relay for others too, and tells of the route of each of its own rounds. */
  public SimulatedClient through(List<String> relays, Consumer<String> observer) {
    MemberCalls ofRelay = new MemberCalls(host, members.names());
    shuffled().forEach(member -> ofRelay.prefer(List.of(member)));
    host.serve(Service.RELAY, new SimulatedRelay(host, loop, ofRelay, ~readerId));
    rounds = new RoundRouter(members, follower, new Relays(host, host, relays), host, readerId);
    routes = observer;
    return this;
  }

  private List<String> shuffled() {
    List<String> order = new ArrayList<>(members.names());
    Collections.shuffle(order, random);
    return order;
  }

  @Override
  public CompletableFuture<Catalog> snapshot() {
    shuffled().forEach(member -> members.prefer(List.of(member)));
    long returnedBefore = latest == null ? -1 : latest.version();
    return (rounds == null
            ? new ReadRound(members, follower, returnedBefore, loop).run(0, false)
            : rounds.run(loop, returnedBefore, 0))
        .thenCompose(
            result ->
                witness == null
                    ? CompletableFuture.completedFuture(result)
                    : witness.record(result.catalog()).thenApply(_ -> result))
        .thenApply(
            result -> {
              routes.accept(result.relayed() ? "relayed round" : "direct round");
              if (latest == null || result.catalog().version() > latest.version()) {
                latest = result.catalog();
              }
              return result.catalog();
            });
  }

  @Override
  public Catalog latest() {
    return latest;
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return sender
        .send(Codec.command(new Encoder(), command).toBytes())
        .thenApply(outcome -> RemoteLedger.requireDecided(command, outcome))
        .thenCompose(
            outcome ->
                witness == null || latest == null
                    ? CompletableFuture.completedFuture(outcome)
                    : witness.record(outcome, latest).thenApply(_ -> outcome));
  }

  @Override
  public CompletableFuture<ShardCommits> commits(
      int shard, long afterVersion, long knownEpoch, long waitMillis) {
    return lookUp(new LookUp.OfCommits(shard, afterVersion, knownEpoch, waitMillis), shuffled())
        .thenApply(Codec::commits);
  }

  @Override
  public CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
    return lookUp(new LookUp.OfLayout(knownEpoch, waitMillis), shuffled())
        .thenApply(Layout::decode);
  }

  private CompletableFuture<Decoder> lookUp(LookUp question, List<String> order) {
    byte[] request =
        question.begin().signed(question.knownEpoch()).number(question.waitMillis()).toBytes();
    return members
        .call(order.getFirst(), request, question.waitMillis() + LOOK_UP_MILLIS)
        .handle((reply, _) -> reply)
        .thenCompose(
            reply -> {
              if (reply != null) {
                return CompletableFuture.completedFuture(new Decoder(reply));
              }
              return order.size() > 1
                  ? lookUp(question, order.subList(1, order.size()))
                  : CompletableFuture.failedFuture(
                      new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "no member answers"));
            });
  }

  @Override
  public CompletableFuture<byte[]> keys(long version) {
    throw new UnsupportedOperationException("only backups ask");
  }

  @Override
  public void listen(CommitListener listener) {
    followed.listen(listener);
  }

  @Override
  public void close() {}
}

package dev.hindsight.operators.fragment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.operators.BatchTerms;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.RunQueue;
import dev.hindsight.wire.Service;
import io.netty.util.concurrent.EventExecutor;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Runs the fragments that gateways send, on the shards of this node. */
public final class FragmentService implements Network.Handler {
  private static final int CACHED_FRAGMENT_BYTES = 2 << 20;
  private static final int RECENT_FRAGMENTS = 2048;
  private static final int MOST_RECENT_BYTES = 512;
  private static final FragmentRequests.Kind[] KINDS = FragmentRequests.Kind.values();

  private record Id(long high, long low) {}

  private record Compiled(
      Id id, Fragment fragment, Operator operator, int parameterCount, int bytes) {}

  private final ShardViews shards;
  private final MemoryAccount account;
  private final Path scratch;
  private final Cursors cursors = new Cursors();
  private final AtomicLongArray shortcuts = new AtomicLongArray(Shortcut.values().length);
  private final Map<EventExecutor, Backlog> backlogs = new ConcurrentHashMap<>();

  /**
   * Small fragments that have recurred, by their ids' low bits. A read of the cache also updates
   * its order, which costs a light request several microseconds. A lost update does no harm.
   */
  private final @Nullable Compiled[] recent = new Compiled[RECENT_FRAGMENTS];

  private final Cache<Id, Compiled> compiled =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_FRAGMENT_BYTES)
          .<Id, Compiled>weigher((_, code) -> code.bytes())
          .build();

  private FragmentService(ShardViews shards, MemoryAccount account, Path scratch) {
    this.scratch = scratch;
    this.account = account;
    this.shards = shards;
  }

  public static FragmentService start(Network network, ShardViews shards) {
    return start(network, shards, MemoryAccount.PROCESS);
  }

  public static FragmentService start(Network network, ShardViews shards, MemoryAccount account) {
    return start(network, shards, account, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Fragments keep the text that they have no memory for in the folder {@code scratch}. */
  public static FragmentService start(
      Network network, ShardViews shards, MemoryAccount account, Path scratch) {
    FragmentService service = new FragmentService(shards, account, scratch);
    network.serve(Service.FRAGMENT, service);
    return service;
  }

  /** How many fragments wait for their gateway to ask for more. */
  public int openCursors() {
    return cursors.size();
  }

  /** How many fragments have taken a shortcut. */
  public long fragmentsThatTook(Shortcut shortcut) {
    return shortcuts.get(shortcut.ordinal());
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    try {
      Decoder in = new Decoder(request);
      return switch (in.oneOf(KINDS)) {
        case OPEN -> open(in);
        case NEXT -> cursors.resume(in.fixed(), Math.max(1, in.natural()));
        case CLOSE -> {
          cursors.close(in.fixed());
          yield CompletableFuture.completedFuture(new byte[0]);
        }
      };
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(HindsightException.of(failure));
    }
  }

  private CompletableFuture<byte[]> open(Decoder in) {
    FragmentRequests.Header header = FragmentRequests.Header.read(in);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    var first = new FragmentRun.Demand(Math.max(1, header.pageRows()), reply);
    Deadline deadline = Deadline.afterMillis(header.millisLeft());
    Footprint footprint = header.footprint() ? new Footprint() : null;
    Compiled code = compile(in);
    Dataset dataset = Dataset.decode(in);
    Term[] parameters = new Term[code.parameterCount()];
    for (int index : code.fragment().parameters()) {
      parameters[index] = Term.wrap(in.bytes());
    }
    EventExecutor loop = requireNonNull(Fiber.currentLoop(), "requests arrive on an event loop");
    Backlog.Entry entry =
        backlogs
            .computeIfAbsent(loop, _ -> new Backlog())
            .admit(code.id(), header.shard(), header.millisLeft());
    Fiber.start(
        loop,
        () -> {
          Fiber.endWithin(TimeUnit.MILLISECONDS.toNanos(header.millisLeft()), entry.lateNanos);
          if (header.computedMuch()) {
            Fiber.serveComputation();
          }
          if (header.longClient() != 0) {
            Fiber.join(RunQueue.of(loop).shareOf(header.longClient()));
            Fiber.becomeLong();
          }
          try (entry;
              ShardView view =
                  Fiber.await(
                      shards.open(
                          header.shard(),
                          header.history(),
                          header.version(),
                          header.lastCommit()))) {
            FragmentRun run =
                new FragmentRun(
                    view,
                    code.fragment(),
                    parameters,
                    dataset,
                    header.nowMillis(),
                    deadline,
                    footprint,
                    cursors,
                    entry,
                    account,
                    scratch,
                    first);

            run.announcePast(header.quietEntries());
            run.execute(code.operator(), in);
            run.shortcuts().forEach(taken -> shortcuts.incrementAndGet(taken.ordinal()));
          } catch (RuntimeException failure) {
            first.fail(failure);
          }
          shards.served(header.shard(), Fiber.usedNanos());
          return first;
        });
    return reply;
  }

  private Compiled compile(Decoder in) {
    Id id = new Id(in.fixed(), in.fixed());
    Slice form = in.slice(new Slice());
    int place = (int) id.low & (RECENT_FRAGMENTS - 1);
    Compiled known = recent[place];
    if (known != null && known.id.equals(id)) {
      return known;
    }
    known = compiled.getIfPresent(id);
    if (known != null && known.bytes <= MOST_RECENT_BYTES) {
      recent[place] = known;
    }
    if (known == null) {
      Fragment fragment = Fragment.read(new Decoder(form.array(), form.offset(), form.length()));
      Plan plan = BatchTerms.bounded(fragment.plan());
      known =
          new Compiled(
              id,
              fragment,
              fragment.keys().length == 0
                  ? Operators.compileFor(plan, fragment.outputs())
                  : Operators.compile(plan),
              Arrays.stream(fragment.parameters()).max().orElse(-1) + 1,
              form.length());
      compiled.put(id, known);
    }
    return known;
  }
}

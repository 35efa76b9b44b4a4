package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A member or a relay as the parent of readers: it sends each of them every block once.
 *
 * <p>A reader leaves one request here, on a connection of its own, and blocks are pushed as its
 * answer. So a slow reader is sent no more than it takes, and no version waits behind a backlog.
 * Packets cost more than bytes, so a short tail rides with a version instead, and a reader that
 * asks for versions often is pushed nothing. Thread-safe.
 */
public final class FeedService {
  /** The most that rides with a version. */
  static final int TAIL_BYTES = 64 << 10;

  /** So much is pushed at once. Less waits for a version to ride with, but not for ever. */
  private static final int PUSH_BYTES = TAIL_BYTES / 2;

  /** A reader applies this in about ten milliseconds. */
  private static final int REPLY_BYTES = 2 * TAIL_BYTES;

  private static final long TICK_MICROS = 50_000;

  /**
   * Counted for each reader from its own last news, so that their pushes do not all fall together.
   */
  private static final int LINGER_TICKS = 15;

  /** A request is answered after so many ticks, even with nothing. */
  private static final int HELD_TICKS = 100;

  private static final int MOST_READERS = 10_000;

  /** Where the feed comes from. */
  public interface Source {
    /** The newest that may be given out whole. */
    Catalog catalog();

    /** The last version that may be told, along with that catalog. */
    long through(Catalog catalog);

    /** Called now and then while readers wait. */
    default void refresh() {}
  }

  private static final class Reader {
    /** The version up to which blocks have left for it. */
    long sent = -1;

    /** A version that it was told of without the blocks. */
    long owed;

    /** For how long there has been more to send. */
    int lingeredTicks;

    /** The shards whose commits are pushed at once. Only readers of level 3 name any. */
    List<Integer> awaitedShards = List.of();
  }

  private static final class Request extends CompletableFuture<byte[]> {
    final Offset offset;
    final Reader reader;
    final boolean replays;
    int ticks;

    Request(Offset offset, Reader reader, boolean replays) {
      this.offset = offset;
      this.reader = reader;
      this.replays = replays;
    }
  }

  private final Feed feed;
  private final Source source;
  private final Scheduler home;
  private final Executor aside;
  private final Map<Long, Reader> readers = new HashMap<>();
  private final Map<Long, Request> held = new LinkedHashMap<>();
  private boolean ticking;
  private @Nullable HindsightException closed;

  /**
   * @param aside for encoding whole catalogs
   */
  public FeedService(Feed feed, Source source, Scheduler home, Executor aside) {
    this.feed = feed;
    this.source = source;
    this.home = home;
    this.aside = aside;
  }

  /** Ends the answer to a {@link LedgerRequest#READ}: an introduction, and the news. */
  public Encoder version(Offset offset, boolean wantsTail, Encoder reply) {
    Catalog catalog = source.catalog();
    long through = source.through(catalog);
    boolean kin = TimelineHeader.write(catalog, offset.era(), reply);
    CommitBatch batch = new CommitBatch(Math.min(feed.known(), through), List.of());
    if (wantsTail && batch.known() > offset.version()) {
      List<Runnable> answers = new ArrayList<>(0);
      synchronized (this) {
        Reader reader = reader(offset);
        if (kin
            && !feed.hasLost(reader.sent)
            && feed.bytesBetween(reader.sent, through) <= TAIL_BYTES) {
          batch = take(reader, through, TAIL_BYTES);
        } else {
          reader.owed = batch.known();
          Request request = held.remove(offset.reader());
          if (request != null) {
            answers.add(answer(request, catalog));
          }
        }
      }
      answers.forEach(Runnable::run);
    }
    return batch.encode(reply);
  }

  /** Answers a {@link LedgerRequest#FEED}. */
  public CompletableFuture<byte[]> blocks(Decoder in) {
    Offset offset = Offset.decode(in);
    boolean replays = in.bool();
    boolean urgent = in.bool();
    List<Integer> awaitedShards = in.hasMore() ? in.list(Decoder::natural) : List.of();
    Catalog catalog = source.catalog();
    List<Runnable> answers = new ArrayList<>();
    Request request;
    synchronized (this) {
      if (closed != null) {
        return CompletableFuture.failedFuture(closed);
      }
      request = new Request(offset, reader(offset), replays);
      request.reader.awaitedShards = awaitedShards;
      Request replaced = held.remove(offset.reader());
      if (replaced != null) {
        answers.add(
            () -> replaced.complete(reply(replaced.offset, catalog, CommitBatch.NONE).toBytes()));
      }
      if (urgent) {
        // What was sent may have been lost.
        request.reader.sent = offset.version();
      }
      if (urgent || request.reader.owed > request.reader.sent || isFull(request, catalog)) {
        answers.add(answer(request, catalog));
      } else {
        held.put(offset.reader(), request);
        keepTicking();
      }
    }
    answers.forEach(Runnable::run);
    return request;
  }

  /** The feed has grown, or more of it may be told. */
  public void advance() {
    answerThose(this::isFull);
  }

  private interface Condition {
    boolean holds(Request request, Catalog catalog);
  }

  private void answerThose(Condition due) {
    List<Runnable> answers = new ArrayList<>(0);
    synchronized (this) {
      if (!held.isEmpty()) {
        Catalog catalog = source.catalog();
        held.values()
            .removeIf(
                request -> due.holds(request, catalog) && answers.add(answer(request, catalog)));
      }
    }
    answers.forEach(Runnable::run);
  }

  private Reader reader(Offset offset) {
    if (readers.size() > MOST_READERS) {
      readers.keySet().retainAll(held.keySet());
    }
    Reader reader = readers.computeIfAbsent(offset.reader(), _ -> new Reader());
    reader.sent = Math.max(reader.sent, offset.version());
    return reader;
  }

  private boolean isFull(Request request, Catalog catalog) {
    return needsWhole(request, catalog)
        || (request.offset.sharesEra(catalog)
            && feed.bytesBetween(request.reader.sent, source.through(catalog))
                >= (isAwaited(request.reader, catalog) ? 1 : PUSH_BYTES));
  }

  private static boolean isAwaited(Reader reader, Catalog catalog) {
    for (int shard : reader.awaitedShards) {
      if (shard < catalog.layout().shards().size() && catalog.lastCommit(shard) > reader.sent) {
        return true;
      }
    }
    return false;
  }

  /** A catalog is the cheaper way for a reader that has no use for the changes themselves. */
  private boolean needsWhole(Request request, Catalog catalog) {
    long from = request.reader.sent;
    return catalog.version() > from
        && (!request.offset.sharesEra(catalog)
            || feed.hasLost(from)
            || (!request.replays && catalog.version() - from > Feed.LEAST_CHANGES));
  }

  /** The result is run outside the lock, since a reader on this node applies the answer at once. */
  private Runnable answer(Request request, Catalog catalog) {
    request.reader.owed = 0;
    long through = source.through(catalog);
    if (needsWhole(request, catalog)) {
      long from = request.reader.sent;
      request.reader.sent = catalog.version();
      CommitBatch batch = new CommitBatch(Math.min(feed.known(), through), List.of());
      return () ->
          request.completeAsync(
              () -> {
                Encoder reply = reply(request.offset, catalog, batch);
                catalog.encode(reply.signed(from));
                return reply.toBytes();
              },
              aside);
    }
    CommitBatch batch =
        take(request.reader, through, request.offset.sharesEra(catalog) ? REPLY_BYTES : 0);
    return () -> request.complete(reply(request.offset, catalog, batch).toBytes());
  }

  private CommitBatch take(Reader reader, long through, long enoughBytes) {
    reader.lingeredTicks = 0;
    CommitBatch batch = feed.between(reader.sent, through, enoughBytes);
    if (!batch.blocks().isEmpty()) {
      reader.sent = batch.blocks().getLast().end();
    }
    return batch;
  }

  private static Encoder reply(Offset offset, Catalog catalog, CommitBatch batch) {
    Encoder reply = new Encoder();
    TimelineHeader.write(catalog, offset.era(), reply);
    return batch.encode(reply);
  }

  private void keepTicking() {
    if (!ticking && !held.isEmpty()) {
      ticking = true;
      home.afterMicros(TICK_MICROS, this::tick);
    }
  }

  private void tick() {
    source.refresh();
    answerThose(
        (request, catalog) -> {
          Reader reader = request.reader;
          boolean hasNews = reader.sent < Math.min(feed.known(), source.through(catalog));
          reader.lingeredTicks = hasNews ? reader.lingeredTicks + 1 : 0;
          return reader.lingeredTicks >= LINGER_TICKS || ++request.ticks >= HELD_TICKS;
        });
    synchronized (this) {
      ticking = false;
      keepTicking();
    }
  }

  /** Sends its readers elsewhere. */
  public void close(HindsightException cause) {
    List<Request> open;
    synchronized (this) {
      closed = cause;
      open = List.copyOf(held.values());
      held.clear();
    }
    open.forEach(request -> request.completeExceptionally(cause));
  }
}

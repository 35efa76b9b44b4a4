package dev.hindsight.gateway.results;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Response;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.cache.Watch;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An answer on its way to the client. Its first mebibyte is held back, so that a small answer is
 * sent whole or not at all, and so that the query may start again on another plan.
 */
public abstract sealed class Answer implements ResultSink
    permits SolutionAnswer, QuadAnswer, GraphAnswer, PatchAnswer {
  private static final int HELD_BYTES = 1 << 20;
  private static final int PART_BYTES = 128 << 10;
  private static final long ROOM_PER_BUFFER_BYTE = 4;
  private static final AsciiString PLAN = AsciiString.cached("Hindsight-Plan");
  private static final AsciiString PLAN_SOURCE = AsciiString.cached("Hindsight-Plan-Source");
  private static final List<AsciiString> SOURCES =
      Stream.of(PlanSource.values())
          .map(source -> AsciiString.cached(source.name().toLowerCase(Locale.ROOT)))
          .toList();

  public static final AsciiString SERVED = AsciiString.cached("Hindsight-Served");
  private static final List<AsciiString> SERVERS =
      Stream.of(Served.values()).map(by -> AsciiString.cached(by.label())).toList();

  private final Exchange exchange;
  private final CharSequence contentType;
  private final MemoryAccount.Holding buffers;
  private @Nullable Output output;
  private int sendAtBytes = HELD_BYTES;
  private int grownBytes;
  private int longestTextBytes;
  private long count;
  private Served served = Served.STORES;
  private @Nullable ParsedQuery query;
  private @Nullable AnswerTag tag;
  private @Nullable Conditions conditions;
  private @Nullable Watch watch;
  private boolean ended;
  private String plan = "";

  Answer(Exchange exchange, Format format) {
    this(exchange, format.contentType());
  }

  Answer(Exchange exchange, CharSequence contentType) {
    this.exchange = exchange;
    this.contentType = contentType;
    buffers = exchange.memory().open();
    exchange.answerRoom().freeWith(this::release);
  }

  /**
   * Gives the answer to a query a tag, unless it begins to leave before its end. That of a
   * conditional read never does.
   */
  public final void tagAs(ParsedQuery asked, @Nullable Conditions given) {
    query = asked;
    tag = new AnswerTag(AnswerTag.isOrdered(asked));
    conditions = given;
    if (given != null) {
      exchange.response().holdWhole();
    }
  }

  /** The query that it was {@linkplain #tagAs tagged as}. */
  public final @Nullable ParsedQuery query() {
    return query;
  }

  final @Nullable AnswerTag tag() {
    return tag;
  }

  /** Adds the row or triple that was just written to the tag. */
  void addWritten(AnswerTag to, Output out) {
    to.addWritten(out);
  }

  @Override
  public final boolean wantsWatch() {
    return conditions != null && conditions.waitSeconds() > 0;
  }

  @Override
  public final void watch(Watch given) {
    watch = given;
  }

  /** What its run says that it depends on, if it has said. */
  public final @Nullable Watch watch() {
    return watch;
  }

  abstract void start(Output out);

  abstract void end(Output out);

  /** The buffers that it reads terms into. */
  abstract long termBytes();

  static long bytesOf(Slice... terms) {
    long bytes = 0;
    for (Slice term : terms) {
      bytes += term.ownBytes();
    }
    return bytes;
  }

  /** Gives up all that it holds, however the request has ended. */
  void release() {
    buffers.close();
  }

  final void check() {
    exchange.check();
  }

  @Override
  public final void plan(String id, PlanSource source) {
    plan = id;
    exchange
        .response()
        .header(PLAN, id)
        .header(PLAN_SOURCE, id.equals(Query.HIDDEN_PLAN) ? id : SOURCES.get(source.ordinal()));
  }

  @Override
  public final void served(Served by) {
    served = by;
    exchange.response().header(SERVED, SERVERS.get(by.ordinal()));
  }

  /** The id of the plan that has run, or the empty string. */
  public final String plan() {
    return plan;
  }

  public final Served served() {
    return served;
  }

  @Override
  public boolean reset() {
    if (exchange.response().isCommitted()) {
      return false;
    }
    if (output != null) {
      Output.SPARES.giveBack(output);
      output = null;
    }
    count = 0;
    if (tag != null) {
      tag.reset();
    }
    return true;
  }

  /** The rows or triples so far. */
  public final long count() {
    return count;
  }

  /** Sends what is left. Call it only if the query has succeeded. */
  public final void finish() {
    boolean unchanged = isUnchanged();
    exchange.check();
    if (tag != null) {
      exchange.response().header(HttpHeaderNames.ETAG, tag.text());
    }
    if (unchanged) {
      discard();
      exchange.response().endUnchanged();
    } else {
      Output out = output();
      response().endAnswer(out.bytes(), out.length());
      Output.SPARES.giveBack(out);
    }
  }

  /** Ends the rows of a query that has succeeded, and says whether the client has them already. */
  public final boolean isUnchanged() {
    if (!ended) {
      ended = true;
      Output out = output();
      end(out);
      if (tag != null) {
        tag.end(out);
      }
    }
    return conditions != null && tag != null && conditions.names(tag.text());
  }

  /** Drops an answer that {@link #isUnchanged}. */
  public final void discard() {
    exchange.response().discardUnsent();
    reset();
  }

  /** Taken late, so that a query holds no buffer while it waits for its first rows. */
  final Output output() {
    if (output == null) {
      output = Output.SPARES.borrow();
      output.betweenPieces(this::wrotePiece);
      start(output);
      if (tag != null) {
        tag.addWritten(output);
      }
    }
    return output;
  }

  /** Counts a row or a triple that was written, and sends a part if there is enough. */
  final void wrote(Output out) {
    count++;
    if (tag != null) {
      addWritten(tag, out);
    }
    sendIfFull(out, true);
  }

  /** A long text leaves in parts, so that the buffer never has to hold all of it. */
  private void wrotePiece(int textBytes) {
    longestTextBytes = Math.max(longestTextBytes, textBytes);
    buffers.resize(grownBytes + termBytes());
    // A row that is to have a tag is hashed whole.
    sendIfFull(output(), conditions == null);
  }

  private void sendIfFull(Output out, boolean maySend) {
    if (out.grownBytes() > grownBytes) {
      if (!exchange.memory().isAnswering()) {
        exchange.recipient().checkRoom();
      }
      grownBytes = out.grownBytes();
      buffers.resize(grownBytes + termBytes());
    }
    if (maySend && out.length() >= sendAtBytes) {
      exchange.check();
      if (!exchange.memory().isAnswering()) {
        begin();
      }
      response().part(out.bytes(), out.length());
      tag = conditions == null ? null : tag;
      if (tag != null) {
        tag.settle(out);
      }
      out.clear();
      if (tag != null) {
        tag.skipWritten(out);
      }
      sendAtBytes = PART_BYTES;
      Fiber.pass();
    }
  }

  /** What it may come to hold once it has begun, whatever its rows. */
  long roomBytes() {
    return 0;
  }

  /** Long rows need more room. They have a long text, or make the buffer outgrow its usual size. */
  private void begin() {

    long room =
        roomBytes()
            + ROOM_PER_BUFFER_BYTE
                * Math.max(longestTextBytes, grownBytes - Output.MAX_SPARE_BYTES);
    // Its connection holds a copy of what is sent.
    exchange.answerRoom().begin(exchange.memory().heldBytes() + room + grownBytes, room);
  }

  /** Called only when some of the answer is about to be sent. */
  Response response() {
    return exchange.response().header(HttpHeaderNames.CONTENT_TYPE, contentType);
  }
}

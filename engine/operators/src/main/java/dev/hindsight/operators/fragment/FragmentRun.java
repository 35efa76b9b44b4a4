package dev.hindsight.operators.fragment;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.storage.ShardView;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One fragment at work in a shard. It writes {@link Page}s, and waits between them. */
final class FragmentRun extends ShardRun {
  private static final int BATCH_ROWS = 4096;
  private static final long MEMORY_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MAX_DEDUPLICATED_ROWS = 1 << 16;

  /** About what a fragment holds between pages besides its tables: its stack and its batches. */
  private static final int WAITING_BYTES = 32 << 10;

  /** A larger buffer is not kept between pages. */
  private static final int MAX_KEPT_BYTES = 64 << 10;

  /** A page leaves after this long, even if empty, so that silence always means a stall. */
  private static final long PAGE_NANOS = 5_000_000;

  private static final long LONGEST_PAGE_NANOS = 400_000_000;

  private static final long ROOM_WAIT_NANOS = 20_000_000;

  /** A gateway's wish for another page. */
  static final class Demand {
    final int rows;

    /** Dropped once it is given, or a fragment would keep its pages for as long as it waits. */
    private @Nullable CompletableFuture<byte[]> reply;

    Demand(int rows, CompletableFuture<byte[]> reply) {
      this.rows = rows;
      this.reply = reply;
    }

    void answer(byte[] page) {
      CompletableFuture<byte[]> waiting = requireNonNull(reply);
      reply = null;
      waiting.complete(page);
    }

    /** Does nothing once it has been answered. */
    void fail(Throwable failure) {
      if (reply != null) {
        reply.completeExceptionally(HindsightException.of(failure));
      }
    }
  }

  private final Fragment fragment;
  private final long expectedBytes;
  private final Cursors cursors;
  private final Backlog.Entry entry;
  private final Deadline deadline;
  private final Path scratch;
  private final @Nullable Footprint footprint;
  private Encoder body = Encoder.SPARES.borrow();
  private Slice slice = new Slice();
  private TupleSet sentTerms = new TupleSet(1);
  private @Nullable TupleSet sentRows;
  private Demand demand;
  private int rows;
  private long longTermBytes;
  private long expectedPageBytes;
  private boolean hasWaited;
  private boolean hasWritten;
  private final long startNanos = Time.nanos();
  private long pageStartNanos = startNanos;
  private long computedBeforeNanos;

  private long announced;
  private long reportedProbes;
  private long reportedEntries;
  private long reportedPassed;
  private long reportedMicros;

  FragmentRun(
      ShardView view,
      Fragment fragment,
      Term[] parameters,
      Dataset dataset,
      long nowMillis,
      Deadline deadline,
      @Nullable Footprint footprint,
      Cursors cursors,
      Backlog.Entry entry,
      MemoryAccount account,
      Path scratch,
      Demand first) {
    super(
        view,
        parameters,
        dataset,
        footprint,
        nowMillis,
        fragment.items().length,
        batchRowsFor(fragment.slots(), BATCH_ROWS),
        MEMORY_LIMIT_BYTES,
        account);
    this.fragment = fragment;
    // The catalog's counts say nothing of a few graphs.
    expectedBytes = dataset.equals(Dataset.EVERYTHING) ? fragment.expectedBytes() : 0;
    this.deadline = deadline;
    this.footprint = footprint;
    this.cursors = cursors;
    this.entry = entry;
    this.scratch = scratch;
    demand = first;
  }

  /** Runs to the end, or until the gateway loses interest. */
  void execute(Operator operator, Decoder keys) {
    try {
      checkRoomFor(expectedBytes);
      Batch input = readKeys(keys);
      if (input.size() > 0) {
        operator.run(this, input, this::write);
      }
      byte[] page = takePage(0);
      Encoder.SPARES.giveBack(body);
      releaseStrangers();
      releaseMemory();
      demand.answer(page);
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      releaseStrangers();
      releaseMemory();
      demand.fail(failure);
    }
  }

  @Override
  protected long overheadBytes() {
    return super.overheadBytes()
        + Math.max(expectedPageBytes, pageBytes())
        + (sentRows == null ? 0 : JoinTable.bytes(fragment.outputs().length + 1, sentRows.size()))
        + (hasWaited ? WAITING_BYTES : 0);
  }

  private long pageBytes() {
    return body.array().length + longTermBytes + slice.ownBytes();
  }

  /**
   * Large tables would only fill the next replica too. The gateway can spill, so it is told to do
   * the work itself, unless it has had rows already.
   */
  @Override
  protected HindsightException shortage() {
    return !hasWritten && bytesHeld() > PAGE_BYTES
        ? new HindsightException(ErrorCode.MEMORY_LIMIT, "other queries hold a replica's memory")
        : super.shortage();
  }

  /** Until it has had rows, the gateway can still do the work itself. */
  @Override
  protected boolean mayMoveText() {
    return hasWritten;
  }

  @Override
  protected Path scratch() {
    return scratch;
  }

  @Override
  protected Deadline deadline() {
    return deadline;
  }

  @Override
  protected void breathe() {
    if (isPageDue(Time.nanos()) && entry.computes()) {
      turnPage();
    } else {
      deadline.check();
      Fiber.maybeYield();
    }
  }

  /**
   * On a busy loop most of a page's time is spent in the queue, and each slice would cost a round
   * trip. So a page with little work stays for as long as the gateway is patient.
   */
  private boolean isPageDue(long now) {
    long overNanos = now - pageStartNanos - PAGE_NANOS;
    return overNanos > 0
        && (overNanos > Math.min((now - startNanos) / 8, LONGEST_PAGE_NANOS)
            || Fiber.computingNanos() - computedBeforeNanos > PAGE_NANOS);
  }

  @Override
  protected void announce(long entries) {
    if (!cursors.isCrowded()) {
      announced = entries;
      turnPage();
    }
  }

  /** A page refers back to the terms that it has written by their ids. */
  @Override
  protected void dropIds() {
    sentRows = null;
    if (rows > 0) {
      turnPage();
    }
  }

  private Batch readKeys(Decoder in) {
    int[] keys = fragment.keys();
    int count = keys.length == 0 ? in.below(2) : in.count();
    int[][] columns = new int[fragment.slots()][];
    for (int slot : keys) {
      columns[slot] = new int[count];
    }
    Decoder ahead = in.copy();
    for (int row = 0; row < count; row++) {
      if (row % WARMED == 0) {
        warmFinds(ahead, Math.min(WARMED, count - row) * keys.length);
      }
      for (int slot : keys) {
        in.slice(slice);
        columns[slot][row] =
            slice.length() == 0 ? UNBOUND : intern(slice.array(), slice.offset(), slice.length());
      }
    }
    int[] numbers = new int[count];
    Arrays.setAll(numbers, row -> row);
    columns[fragment.slots() - 1] = numbers;
    return new Batch(columns, count);
  }

  private void warmFinds(Decoder terms, int count) {
    if (count >= MIN_WARMED) {
      long[] hashes = new long[count];
      for (int i = 0; i < count; i++) {
        hashes[i] = terms.slice(slice).hash();
      }
      view().warmFinds(hashes, count);
    }
  }

  private boolean write(Batch batch) {
    int[] outputs = fragment.outputs();
    int[][] columns = new int[outputs.length + 1][];
    System.arraycopy(batch.columns(outputs), 0, columns, 1, outputs.length);
    // A plan with no keys may group or sort, which drops the number of its one input row.
    columns[0] =
        fragment.keys().length == 0 ? new int[batch.size()] : batch.columns()[fragment.slots() - 1];
    int[][] cell = new int[1][];
    hasWritten = true;
    sentTerms.expect(batch.size() * outputs.length);
    for (int row = 0; row < batch.size(); row++) {
      if (row % WARMED == 0) {
        willRead(batch, outputs, row);
      }
      if (fragment.distinct() && isRepeat(columns, row)) {
        continue;
      }
      if (rows >= demand.rows || body.size() >= PAGE_BYTES) {
        turnPage();
      }
      body.number(columns[0][row]);
      for (int i = 1; i < columns.length; i++) {
        cell[0] = columns[i];
        writeCell(cell, row);
      }
      rows++;
      // A long page leaves before the fragment gives way, so that few exist at once.
      if (longTermBytes >= 2L * PAGE_BYTES) {
        turnPage();
      }
      spend(4L * outputs.length);
    }
    return true;
  }

  private boolean isRepeat(int[][] columns, int row) {
    if (sentRows == null || sentRows.size() == MAX_DEDUPLICATED_ROWS) {
      sentRows = new TupleSet(columns.length).expect(columns[0].length);
    }
    return !sentRows.addIfNew(columns, row);
  }

  private void writeCell(int[][] column, int row) {
    int id = column[0][row];
    if (id == UNBOUND) {
      body.number(Page.UNBOUND);
      return;
    }
    int fresh = sentTerms.size();
    int number = sentTerms.add(column, row);
    if (number == fresh) {
      read(id, slice);
      if (slice.length() > MAX_KEPT_BYTES) {
        // The page's buffer is copied into the reply, and that into the connection's.
        longTermBytes += 2L * slice.length();
        reserve(0);
      }
      body.number(Page.NEW_TERM).slice(slice);
    } else {
      body.number((long) Page.FIRST_REFERENCE + number);
    }
  }

  /**
   * A fragment that fails midway starts again from its first row. So after a large page it waits
   * for room for another, and meanwhile answers with empty ones.
   */
  private void turnPage() {
    long lastPageBytes = pageBytes();
    sendPage();
    while (lastPageBytes > PAGE_BYTES && !setsAside(lastPageBytes)) {
      deadline.check();
      Fiber.sleepNanos(ROOM_WAIT_NANOS);
      sendPage();
    }
  }

  private boolean setsAside(long bytes) {
    expectedPageBytes = bytes + PAGE_BYTES;
    boolean granted = tryCharging();
    expectedPageBytes = granted ? expectedPageBytes : 0;
    return granted;
  }

  private void sendPage() {
    entry.sendsPage();
    hasWaited = true;
    reserve(0);
    CompletableFuture<Demand> next = new CompletableFuture<>();
    long cursor = cursors.park(next, deadline);
    demand.answer(takePage(cursor));
    sentTerms = new TupleSet(1);
    body = body.array().length > MAX_KEPT_BYTES ? new Encoder(4096) : body;
    slice = slice.ownBytes() > MAX_KEPT_BYTES ? new Slice() : slice;
    body.clear();
    rows = 0;
    longTermBytes = 0;
    expectedPageBytes = 0;
    // It has only shrunk, so this cannot fail.
    reserve(0);
    demand = Fiber.await(next);
    pageStartNanos = Time.nanos();
    computedBeforeNanos = Fiber.computingNanos();
  }

  private byte[] takePage(long cursor) {
    long micros = Fiber.usedNanos() / 1000;
    Encoder out = new Encoder(64).fixed(cursor).number(rows);
    out.number(probes() - reportedProbes)
        .number(entries() - reportedEntries)
        .number(rowsPassed() - reportedPassed)
        .number(announced)
        .number(micros - reportedMicros);
    reportedMicros = micros;
    announced = 0;
    reportedProbes = probes();
    reportedEntries = entries();
    reportedPassed = rowsPassed();
    for (int item = 0; item < rowsIn().length; item++) {
      if (rowsIn()[item] != 0 || rowsOut()[item] != 0) {
        out.number(fragment.items()[item] + 1L).number(rowsIn()[item]).number(rowsOut()[item]);
        rowsIn()[item] = 0;
        rowsOut()[item] = 0;
      }
    }
    out.number(0).bool(footprint != null && cursor == 0);
    if (footprint != null && cursor == 0) {
      footprint.write(out);
    }
    return out.followedBy(body);
  }
}

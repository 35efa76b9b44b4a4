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
import dev.hindsight.operators.ColumnReader;
import dev.hindsight.operators.ColumnWriter;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Payoff;
import dev.hindsight.operators.RowsWriter;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.quads.ShardView;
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
  private static final int LEAST_JUDGED_ROWS = 1024;

  /** Among so many keys, those that the shard lacks get their ids by series. */
  private static final int LEAST_KEYS_IN_SERIES = 256;

  /** What sending a row and joining it at the gateway costs, in index look-ups. */
  private static final double SENT_ROW_WORTH = 5;

  /** About what a fragment holds between pages besides its tables: its stack and its batches. */
  private static final int WAITING_BYTES = 32 << 10;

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
  private final Payoff payoff = new Payoff();
  private RowsWriter body;
  private @Nullable SentRows sentRows;
  private Demand demand;
  private long expectedPageBytes;

  /** Whether all rows have the number 0. */
  private boolean isOneGroup;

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
    body = newBody();
  }

  private RowsWriter newBody() {
    return fragment.inColumns()
        ? new ColumnWriter(this, 1, fragment.outputs().length + 1)
        : new CellWriter(this);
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
        + Math.max(expectedPageBytes, body.bytesHeld())
        + (sentRows == null ? 0 : JoinTable.bytes(fragment.outputs().length + 2, sentRows.words()))
        + (hasWaited ? WAITING_BYTES : 0);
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
   * trip. So a page with little work stays for as long as the gateway is patient. Only slices that
   * have ended count as work, since those are charged without the time that the thread was off its
   * core.
   */
  private boolean isPageDue(long now) {
    long overNanos = now - pageStartNanos - PAGE_NANOS;
    return overNanos > 0
        && (overNanos > Math.min((now - startNanos) / 8, LONGEST_PAGE_NANOS)
            || Fiber.chargedNanos() - computedBeforeNanos > PAGE_NANOS);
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
    if (body.rows() > 0) {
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
    isOneGroup = count == 1 && fragment.numbers().length == 0;
    if (count >= LEAST_KEYS_IN_SERIES) {
      keepSeries();
    }
    if (!fragment.inColumns()) {
      readCells(in, new Batch(columns, count).columns(keys), count);
    } else if (keys.length > 0) {
      readColumns(in, columns, count);
    }
    // A missing column is 0 throughout, and is neither copied nor hashed.
    if (columns[fragment.slots() - 1] == null && !isOneGroup) {
      int[] numbers = new int[count];
      for (int key = 0; key < count; key++) {
        numbers[key] = key;
      }
      columns[fragment.slots() - 1] = numbers;
    }
    return new Batch(columns, count);
  }

  private void readColumns(Decoder in, int[][] columns, int count) {
    int[] numbers = fragment.numbers();
    ColumnReader reader = new ColumnReader(in, count, numbers.length + fragment.keys().length);
    for (int i = 0; i < numbers.length; i++) {
      int[] column = new int[count];
      reader.cells(i, column, 0);
      boolean isZero = Arrays.mismatch(column, new int[count]) < 0;
      if (!isZero) {
        columns[numbers[i]] = column;
      }
      isOneGroup |= i == 0 && isZero;
    }
    int[][] sent = new int[numbers.length + fragment.keys().length][];
    for (int i = 0; i < fragment.keys().length; i++) {
      sent[numbers.length + i] = columns[fragment.keys()[i]];
    }
    reader.read(this, numbers.length, sent, 0);
  }

  private void readCells(Decoder in, int[][] columns, int count) {
    Decoder ahead = in.copy();
    Slice slice = new Slice();
    for (int row = 0; row < count; row++) {
      if (row % WARMED == 0) {
        warmFinds(ahead, Math.min(WARMED, count - row) * columns.length, slice);
      }
      for (int[] column : columns) {
        in.slice(slice);
        column[row] =
            slice.length() == 0 ? UNBOUND : intern(slice.array(), slice.offset(), slice.length());
      }
    }
  }

  private void warmFinds(Decoder terms, int count, Slice slice) {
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
    columns[0] = isOneGroup ? new int[batch.size()] : batch.columns()[fragment.slots() - 1];
    hasWritten = true;
    Batch rows = new Batch(columns, batch.size());
    rows = fragment.distinct() ? withoutRepeats(rows) : rows;
    for (int row = 0; row < rows.size(); ) {
      if (body.rows() >= demand.rows) {
        turnPage();
      }
      int from = row;
      int end = (int) Math.min(rows.size(), (long) from + demand.rows - body.rows());
      row = body.add(rows.columns(), from, end, PAGE_BYTES);
      // A long page leaves before the fragment gives way, so that few exist at once.
      if (body.bytes() >= PAGE_BYTES) {
        turnPage();
      }
      spend((long) (row - from) * columns.length);
    }
    return true;
  }

  /** Repeats do no harm, so they are searched for only while that pays. */
  private Batch withoutRepeats(Batch rows) {
    if (payoff.skip(rows.size()) == rows.size()) {
      return rows;
    }
    if (sentRows == null || sentRows.words() >= MAX_DEDUPLICATED_ROWS) {
      sentRows = new SentRows(isOneGroup ? 1 : 0, rows.columns().length);
    }
    int before = sentRows.words();
    Batch fresh = sentRows.addNew(rows);
    if (rows.size() >= LEAST_JUDGED_ROWS) {
      // While rows fall into words that it has, the search is cheap, and repeats are soon to come.
      payoff.found(rows.size() - (sentRows.words() - before), rows.size(), SENT_ROW_WORTH, before);
    }
    return fresh;
  }

  /**
   * A fragment that fails midway starts again from its first row. So after a large page it waits
   * for room for another, and meanwhile answers with empty ones.
   */
  private void turnPage() {
    long lastPageBytes = body.bytesHeld();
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
    body = newBody();
    expectedPageBytes = 0;
    // It has only shrunk, so this cannot fail.
    reserve(0);
    demand = Fiber.await(next);
    pageStartNanos = Time.nanos();
    computedBeforeNanos = Fiber.chargedNanos();
  }

  private byte[] takePage(long cursor) {
    long micros = Fiber.usedNanos() / 1000;
    Encoder out = new Encoder(64).fixed(cursor).number(body.rows());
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
    boolean hasFootprint = footprint != null && cursor == 0;
    out.number(0)
        .number(
            (hasFootprint ? Page.HAS_FOOTPRINT : 0) | (fragment.inColumns() ? Page.IN_COLUMNS : 0));
    if (footprint != null && hasFootprint) {
      footprint.write(out);
    }
    return body.after(out);
  }
}

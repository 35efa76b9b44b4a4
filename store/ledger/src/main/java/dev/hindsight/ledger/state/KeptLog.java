package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.log.Packing;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.log.Proposal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole log in memory: the state that its settled entries lead to, and the entries after them. An
 * entry is executed only once a later one marks it as settled. For one thread at a time.
 */
public final class KeptLog {
  private static final int STATE_RECORD_BYTES = 512 << 10;

  /** Hears what is executed. */
  public interface Observer {
    Observer NONE = new Observer() {};

    default void executed(
        Entry entry, Command command, Outcome outcome, Catalog before, Catalog after) {}

    /** It follows all of the entry's commands. */
    default void finished(Entry entry, Catalog after) {}
  }

  /** Puts a log together from its {@linkplain LogRecord records}, as they arrive. */
  public static final class Reader {
    private final Observer observer;
    private final List<Entry> unsettled = new ArrayList<>();
    private final List<byte[]> state = new ArrayList<>();
    private @Nullable KeptLog log;

    public Reader(Observer observer) {
      this.observer = observer;
    }

    public void add(byte[] record) {
      switch (LogRecord.of(record)) {
        case LogRecord.State(byte[] bytes) -> state.add(bytes);
        case LogRecord.Logged(Entry entry) when log != null -> log.append(entry, observer);
        case LogRecord.Logged(Entry entry) -> unsettled.add(entry);
        case LogRecord.Seam(LogOutline outline) -> {
          log = new KeptLog(outline, LedgerState.decode(takeState()));
          log.unsettled.addAll(unsettled);
        }
      }
    }

    private Decoder takeState() {
      Encoder whole = new Encoder(state.stream().mapToInt(piece -> piece.length).sum());
      state.forEach(piece -> whole.raw(piece, 0, piece.length));
      state.clear();
      return new Decoder(whole.array());
    }

    public KeptLog log() {
      if (log == null) {
        throw Decoder.malformed("the kept log ends amid its image");
      }
      return log;
    }
  }

  private final LedgerState state;
  private final Deque<Entry> unsettled = new ArrayDeque<>();
  private LogOutline outline;

  /** A log that is settled to its end. */
  public KeptLog(LogOutline outline, LedgerState state) {
    this.outline = outline;
    this.state = state;
  }

  /** Reads what {@link #image} gave. */
  public static KeptLog of(List<byte[]> records) {
    Reader reader = new Reader(Observer.NONE);

    records.forEach(reader::add);
    return reader.log();
  }

  public LogOutline outline() {
    return outline;
  }

  public LedgerState state() {
    return state;
  }

  /** Oldest first. */
  public Collection<Entry> unsettled() {
    return Collections.unmodifiableCollection(unsettled);
  }

  /** The entry that a proposal becomes if Raft puts it next, in this term. */
  public Entry next(long term, Proposal content) {
    return new Entry(new Position(outline.last().era(), outline.last().index() + 1, term), content);
  }

  /** Adds an entry, and executes those that it marks. */
  public void append(Entry entry, Observer observer) {
    outline = outline.then(entry);
    unsettled.add(entry);
    executeThrough(outline.settled(), observer);
  }

  /** Adds the first entry of an era, whose first command is a {@link Command.Begin}. */
  public void begin(List<Command> commands, long millis) {
    Command.Begin begin = (Command.Begin) commands.getFirst();
    Encoder encoded = new Encoder();
    commands.forEach(command -> Codec.command(encoded, command));
    Command.Fork fork = begin.fork();
    if (fork != null) {
      outline = outline.renamed(fork.ancestry());
    }
    Proposal content = new Proposal(0, outline.settled(), millis, 0, true, encoded.toBytes());
    append(
        new Entry(new Position(begin.era(), outline.last().index() + 1, 0), content),
        Observer.NONE);
  }

  /**
   * Adds an era's first entry to an {@link #image}, whose state it leaves unread: the entry
   * executes nothing.
   */
  public static List<byte[]> beginning(List<byte[]> image, List<Command> commands, long millis) {
    KeptLog tail =
        new KeptLog(
            ((LogRecord.Seam) LogRecord.of(image.getLast())).outline(),
            new LedgerState(Layout.EMPTY));
    tail.begin(commands, millis);
    return tail.endImage(new ArrayList<>(image.subList(0, image.size() - 1)));
  }

  /** Shows where the unsettled entries would lead. The log is of no other use afterwards. */
  public void playOut(Observer observer) {
    executeThrough(Long.MAX_VALUE, observer);
  }

  private void executeThrough(long index, Observer observer) {
    while (!unsettled.isEmpty() && unsettled.element().index() <= index) {
      Entry entry = unsettled.remove();
      long versionBefore = state.catalog().version();
      for (Command command : commandsOf(entry)) {
        Catalog before = state.catalog();
        Outcome outcome = state.execute(command, entry.index());
        observer.executed(entry, command, outcome, before, state.catalog());
      }
      state.stamp(versionBefore, entry.content().millis());
      observer.finished(entry, state.catalog());
    }
  }

  /** Null unless the entry is the first of a forced start. */
  public static Command.@Nullable Fork forkIn(Entry entry) {
    return entry.position().term() == 0
            && commandsOf(entry).getFirst() instanceof Command.Begin begin
        ? begin.fork()
        : null;
  }

  public static List<Command> commandsOf(Entry entry) {
    return Codec.commands(Packing.unpack(entry.content().commands()));
  }

  /** All of it as {@linkplain LogRecord records}. It takes a while. */
  public List<byte[]> image() {
    List<byte[]> records = new ArrayList<>();
    Encoder.inPieces(
        state::encode,
        piece -> {
          for (int from = 0; from < piece.length; from += STATE_RECORD_BYTES) {
            int to = Math.min(piece.length, from + STATE_RECORD_BYTES);
            records.add(new LogRecord.State(Arrays.copyOfRange(piece, from, to)).toBytes());
          }
        });
    return endImage(records);
  }

  private List<byte[]> endImage(List<byte[]> records) {
    unsettled.forEach(entry -> records.add(new LogRecord.Logged(entry).toBytes()));
    records.add(new LogRecord.Seam(outline).toBytes());
    return records;
  }
}

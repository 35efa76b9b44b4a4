package dev.hindsight.ledger.keeper;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.RecordFile;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One whole log on disk, as {@link RecordFile}s of {@link LogRecord}s. The file {@code 0} has its
 * image. Any other is named for the index of its first entry, and overrules what the one before has
 * from there on. Methods block; for one thread.
 */
final class LogFolder implements AutoCloseable {
  private static final RecordFile.Format FORMAT =
      new RecordFile.Format("hindsight kept log", LedgerState.FORMAT);

  private final TreeMap<Long, RecordFile> files = new TreeMap<>();
  private Path folder;
  private @Nullable RecordFile writing;
  private @Nullable LogOutline outline;
  private long bytes;
  private long imageBytes;
  private long imageIndex;

  // Where scrubbing goes on.
  private long scrubFile;
  private int scrubOffset;

  /** Reads a log up to its first damage, which is then as if the disk had been put back. */
  LogFolder(Path folder) throws IOException {
    this.folder = Folders.create(folder);
    NavigableSet<Long> firsts = KeeperLog.numbersIn(folder);
    try {
      for (long first : firsts) {
        Path path = folder.resolve(Long.toString(first));
        if (first != nextIndex()) {
          Files.delete(path);
          Folders.sync(folder);
          continue;
        }
        files.put(
            first,
            RecordFile.replay(
                FORMAT,
                path,
                (_, record) -> {
                  if (isBefore(firsts.higher(first), record)) {
                    note(record);
                  }
                  return true;
                }));
      }
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private static boolean isBefore(@Nullable Long end, byte[] record) {
    return end == null
        || !(LogRecord.of(record) instanceof LogRecord.Logged(Entry entry))
        || entry.index() < end;
  }

  private void note(byte[] record) {
    boolean inImage = outline == null;
    outline = LogRecord.of(record).after(outline);
    bytes += record.length;
    if (inImage) {
      imageBytes = bytes;
      imageIndex = nextIndex();
    }
  }

  private long nextIndex() {
    return outline == null ? 0 : outline.last().index() + 1;
  }

  /** Null until it has a whole image. */
  @Nullable LogOutline outline() {
    return outline;
  }

  long imageBytes() {
    return imageBytes;
  }

  /** Of the first entry after its image. */
  long imageIndex() {
    return imageIndex;
  }

  long bytes() {
    return bytes;
  }

  /** Writes and syncs. After a failure it is as it was, and goes on in a new file. */
  void append(List<byte[]> records) throws IOException {
    write(records);
    records.forEach(this::note);
  }

  /** Writes and syncs entries that follow its last, which need not be read back. */
  void appendEntries(List<Entry> entries) throws IOException {
    List<byte[]> records = new ArrayList<>(entries.size());
    LogOutline next = requireNonNull(outline);
    long more = 0;
    for (Entry entry : entries) {
      next = next.then(entry);
      records.add(new LogRecord.Logged(entry).toBytes());
      more += records.getLast().length;
    }
    write(records);
    outline = next;
    bytes += more;
  }

  private void write(List<byte[]> records) throws IOException {
    RecordFile target = writing;
    writing = null;
    if (target == null) {
      RecordFile useless = files.remove(nextIndex());
      if (useless != null) {
        useless.close();
        scrubOffset = 0;
      }
      Path path = folder.resolve(Long.toString(nextIndex()));
      Files.deleteIfExists(path);
      target = RecordFile.create(FORMAT, path);
      files.put(nextIndex(), target);
    }
    target.append(records);
    writing = target;
  }

  /** A cursor is the number of a file, and then an offset in it. */
  LogPage read(long edition, long cursor) throws IOException {
    int number = (int) (cursor >>> Integer.SIZE);
    long first = List.copyOf(files.keySet()).get(number);
    List<byte[]> records = new ArrayList<>();
    int from = (int) cursor;
    AtomicLong next =
        new AtomicLong(number + 1 == files.size() ? 0 : (number + 1L) << Integer.SIZE);
    requireNonNull(files.get(first))
        .scan(
            from,
            (offset, record) -> {
              if (offset - from >= LogPage.FULL_BYTES) {
                next.set(cursor - from + offset);
                return false;
              }
              return isBefore(files.higherKey(first), record) && records.add(record);
            });
    return new LogPage(edition, records, next.get());
  }

  void readAll(Consumer<byte[]> reader) throws IOException {
    long cursor = 0;
    for (boolean more = outline != null; more; more = cursor != 0) {
      LogPage page = read(0, cursor);
      page.records().forEach(reader);
      cursor = page.next();
    }
  }

  /** Adds the entries by which a longer log of the same lineage is ahead. */
  void catchUpWith(LogFolder longer) throws IOException {
    long cursor = 0;
    do {
      LogPage page = longer.read(0, cursor);
      List<byte[]> later =
          page.records().stream().filter(record -> !isBefore(nextIndex(), record)).toList();
      if (!later.isEmpty()) {
        append(later);
      }
      cursor = page.next();
    } while (cursor != 0 && nextIndex() < longer.nextIndex());
  }

  void moveTo(Path target) throws IOException {
    DurableFiles.move(folder, target);
    folder = target;
    files.values().forEach(file -> file.movedTo(folder));
  }

  /**
   * Reads back about so many more bytes, and begins again after the last. It fails as {@code
   * CORRUPT} if a file is damaged, or is no longer where a restart would look for it.
   */
  void scrub(int mostBytes) throws IOException {
    int left = mostBytes;
    for (Map.Entry<Long, RecordFile> each : files.tailMap(scrubFile).entrySet()) {
      scrubFile = each.getKey();
      RecordFile file = each.getValue();
      file.verifyInPlace();
      int from = scrubOffset;
      scrubOffset = file.verify(from, left);
      left -= scrubOffset - from;
      if (scrubOffset < file.length()) {
        return;
      }
      scrubOffset = 0;
    }
    scrubFile = 0;
  }

  @Override
  public void close() throws IOException {
    for (RecordFile file : files.values()) {
      file.close();
    }
  }
}

package dev.hindsight.replica.folder;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Folders;
import dev.hindsight.core.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files of a staging log, oldest first, and what each is needed for. For one thread. */
public final class LogParts implements AutoCloseable {
  static final RecordFile.Format FORMAT = new RecordFile.Format("hindsight staging log", 4);
  static final long KEPT_BYTES = 16 << 20;

  private static final int PART_BYTES = 2 << 20;
  private static final int MAX_PARTS = 64;
  private static final int INDEX_STEP_BYTES = 16 << 10;

  /** An entry and its encoding. */
  record Encoded(LogEntry entry, byte[] payload) {}

  /** A file, and the last of the commits in it; 0 if it has none. */
  public record Span(long part, long newestVersion) {}

  private static final class Part {
    final long number;
    long newestVersion;
    int indexedOffset = -INDEX_STEP_BYTES;

    Part(long number) {
      this.number = number;
    }
  }

  private record Position(long part, int offset) {}

  private record Stored(Part part, RecordFile file) {}

  private final Path folder;
  private final TreeMap<Long, Stored> parts = new TreeMap<>();
  private final Map<WriteId, Long> partsOfStaged = new HashMap<>();

  /** Where some commits are, by the version before them. Each unbroken stretch has its first. */
  private final TreeMap<Long, Position> index = new TreeMap<>();

  private long lastVersion = -1;
  private long lastNumber;
  private long lastVerified;
  private @Nullable Stored writing;

  /** Passes on every record that has survived, in order. */
  LogParts(Path folder, Consumer<LogEntry> replay) throws IOException {
    this.folder = Folders.create(folder);
    try {
      for (Path path : filesIn(folder)) {
        // Two files may have one number, in different digits.
        lastNumber = Math.max(lastNumber + 1, numberOf(path));
        Part part = new Part(lastNumber);
        RecordFile file =
            RecordFile.replay(
                FORMAT,
                path,
                (offset, payload) -> {
                  LogEntry entry = LogEntry.decode(payload);
                  note(part, offset, entry);
                  replay.accept(entry);
                  return true;
                });
        parts.put(part.number, new Stored(part, file));
      }
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Releases before 0.5.0 wrote the numbers in the digits of the machine's locale. */
  private static List<Path> filesIn(Path folder) throws IOException {
    return Folders.list(folder).stream()
        .filter(path -> path.getFileName().toString().matches("\\p{Nd}{12}\\.log"))
        .sorted(Comparator.comparingLong(LogParts::numberOf))
        .toList();
  }

  private static long numberOf(Path file) {
    return Long.parseLong(file.getFileName().toString().substring(0, 12));
  }

  /** Writes and syncs. After a failure the same entries may be written again, to a new file. */
  void append(List<Encoded> entries) throws IOException {
    Stored target = writing;
    writing = null;
    if (target == null || target.file().length() >= PART_BYTES) {
      Part part = new Part(++lastNumber);
      target =
          new Stored(
              part, RecordFile.create(FORMAT, folder.resolve("%012d.log".formatted(part.number))));
      parts.put(part.number, target);
    }
    int offset = target.file().length();
    try {
      target.file().append(entries.stream().map(Encoded::payload).toList());
    } catch (IOException failure) {
      if (target.file().isEmpty()) {
        parts.remove(target.part().number);
        target.file().delete();
      }
      throw failure;
    }
    writing = target;
    for (Encoded encoded : entries) {
      note(target.part(), offset, encoded.entry());
      offset += RecordFile.framedLength(encoded.payload());
    }
  }

  private void note(Part part, int offset, LogEntry entry) {
    switch (entry) {
      case LogEntry.Staged staged -> partsOfStaged.put(staged.id(), part.number);
      case LogEntry.Dropped dropped -> partsOfStaged.remove(dropped.id());
      case LogEntry.Applied(Commit(var link, _)) -> {
        partsOfStaged.remove(link.id());
        if (link.previous() != lastVersion || offset - part.indexedOffset >= INDEX_STEP_BYTES) {
          index.put(link.previous(), new Position(part.number, offset));
          part.indexedOffset = offset;
        }
        lastVersion = link.version();
        part.newestVersion = Math.max(part.newestVersion, lastVersion);
      }
    }
  }

  /** Passes on entries from shortly before the commit that follows a version, while it says so. */
  void scan(long afterVersion, Predicate<LogEntry> visitor) throws IOException {
    Map.Entry<Long, Position> start = index.floorEntry(afterVersion);
    if (start == null) {
      return;
    }
    int offset = start.getValue().offset();
    for (Stored stored : parts.tailMap(start.getValue().part()).values()) {
      if (!stored.file().scan(offset, (_, payload) -> visitor.test(LogEntry.decode(payload)))) {
        return;
      }
      offset = 0;
    }
  }

  /** Passes on every record of a log that is not open. It changes no file. */
  public static void read(Path folder, Consumer<LogEntry> reader) throws IOException {
    if (Files.isDirectory(folder)) {
      new LogParts(folder, reader).close();
    }
  }

  /** The oldest files, which take the log over its size, up to one that holds a staged batch. */
  List<Span> surplus() {
    long bytes = parts.values().stream().mapToLong(stored -> stored.file().length()).sum();
    List<Span> surplus = new ArrayList<>();
    for (Stored stored : parts.values()) {
      Part part = stored.part();
      int left = parts.size() - surplus.size();
      if (!(left > MAX_PARTS || (left > 1 && bytes > KEPT_BYTES))
          || partsOfStaged.containsValue(part.number)) {
        break;
      }
      bytes -= stored.file().length();
      surplus.add(new Span(part.number, part.newestVersion));
    }
    return surplus;
  }

  void delete(long number) throws IOException {
    Stored stored = parts.remove(number);
    if (stored != null) {
      index.values().removeIf(position -> position.part() == number);
      stored.file().delete();
    }
  }

  /** Checks that every file is in place, and reads the next one through. */
  void scrub() throws IOException {
    for (Stored stored : parts.values()) {
      stored.file().verifyInPlace();
    }
    Map.Entry<Long, Stored> next = parts.higherEntry(lastVerified);
    next = next == null ? parts.firstEntry() : next;
    if (next != null) {
      lastVerified = next.getKey();
      next.getValue().file().verify(0, Integer.MAX_VALUE);
    }
  }

  @Override
  public void close() throws IOException {
    for (Stored stored : parts.values()) {
      stored.file().close();
    }
  }
}

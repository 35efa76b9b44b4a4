package dev.hindsight.replica.history;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RecordFile;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.writer.protocol.LoggedChange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold a shard's retained commits. Each has an unbroken run, in deflated blocks, and
 * is named for the versions that it covers. They may overlap, since some come from peers. Methods
 * block; for any thread.
 */
public final class ChangeParts implements AutoCloseable {
  private static final RecordFile.Format FORMAT = new RecordFile.Format("hindsight change log", 1);
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})\\.log");
  private static final String OPEN = "open";
  static final int BLOCK_BYTES = 128 << 10;

  /** Small enough to be searched from its start. */
  private static final int PART_BYTES = 1 << 20;

  /** The versions after one, through another. */
  record Span(long after, long through) {
    static @Nullable Span named(String file) {
      Matcher name = NAME.matcher(file);
      return name.matches()
          ? new Span(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
          : null;
    }

    String name() {
      return after + "-" + through + ".log";
    }

    boolean continues(long version) {
      return after <= version && version < through;
    }
  }

  private final Path folder;
  private final ChangeClock clock;

  /** With their {@linkplain ChangeBudget#sizesOf sizes}. */
  private final NavigableMap<Span, Map<Object, Long>> sealed =
      new TreeMap<>(Comparator.comparingLong(Span::through).thenComparingLong(Span::after));

  private @Nullable RecordFile writing;

  /** What the open file has, if there is one. */
  private @Nullable Span open;

  ChangeParts(Path folder, ChangeClock clock) throws IOException {
    this.clock = clock;
    this.folder = folder;
    SharedDisk.children(folder)
        .flatMap(file -> Stream.ofNullable(Span.named(file.toFile().getName())))
        .forEach(this::enter);
    open = Files.exists(folder.resolve(OPEN)) ? spanIn(folder.resolve(OPEN)) : null;
  }

  /** Seals the last file of a folder that is not open, so that peers can list it. */
  public static void sealIn(Path folder) throws IOException {
    new ChangeParts(folder, new ChangeClock(folder)).seal();
  }

  private void enter(Span span) {
    sealed.put(span, ChangeBudget.sizesOf(Stream.of(folder.resolve(span.name()))));
  }

  /** What a file holds before any damage, or null for nothing. */
  private static @Nullable Span spanIn(Path file) throws IOException {
    List<Span> blocks = new ArrayList<>();
    RecordFile.replay(FORMAT, file, (_, block) -> blocks.add(spanOf(new Decoder(block)))).close();
    return blocks.isEmpty() ? null : new Span(blocks.getFirst().after, blocks.getLast().through);
  }

  private static Span spanOf(Decoder block) {
    return new Span(block.number(), block.number());
  }

  /** Writes and syncs an unbroken run of commits. After a failure they may be given again. */
  synchronized void append(List<LoggedChange> run) throws IOException {
    if (writing == null
        || writing.length() >= PART_BYTES
        || open == null
        || open.through != run.getFirst().previous()) {
      seal();
      writing = RecordFile.create(FORMAT, Folders.create(folder).resolve(OPEN));
    }
    try {
      writing.verifyInPlace();
      writing.append(pack(run));
    } catch (IOException | HindsightException failure) {
      close();
      // Some of the blocks may have arrived.
      open = Files.exists(folder.resolve(OPEN)) ? spanIn(folder.resolve(OPEN)) : null;
      throw failure;
    }
    open = new Span(open == null ? run.getFirst().previous() : open.after, run.getLast().version());
  }

  private static List<byte[]> pack(List<LoggedChange> run) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    Encoder plain = new Encoder(BLOCK_BYTES / 8);
    long after = run.getFirst().previous();
    for (LoggedChange change : run) {
      change.encode(plain);
      if (plain.size() >= BLOCK_BYTES || change.version() == run.getLast().version()) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream(plain.size() / 4);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
            OutputStream out = new DeflaterOutputStream(packed, deflater, 16 << 10)) {
          out.write(plain.array(), 0, plain.size());
        }
        blocks.add(
            new Encoder(packed.size() + 32)
                .number(after)
                .number(change.version())
                .bytes(packed.toByteArray())
                .toBytes());
        after = change.version();
        plain.clear();
      }
    }
    return blocks;
  }

  /** Gives the open file its name, after which it never changes. */
  synchronized void seal() throws IOException {
    close();
    if (open != null && Files.exists(folder.resolve(OPEN))) {
      clock.setAge(folder.resolve(OPEN), 0);
      DurableFiles.move(folder.resolve(OPEN), folder.resolve(open.name()));
      enter(open);
    }
    open = null;
    Files.deleteIfExists(folder.resolve(OPEN));
  }

  /** Seals the open file, if it has any commit up to a version. */
  synchronized void sealThrough(long version) throws IOException {
    if (open != null && open.after < version) {
      seal();
    }
  }

  private @Nullable Span continuing(long version) {
    return open != null && open.continues(version)
        ? open
        : sealed.tailMap(new Span(Long.MAX_VALUE, version), false).keySet().stream()
            .filter(span -> span.continues(version))
            .findFirst()
            .orElse(null);
  }

  /** The last version up to this one that no file covers, or 0. */
  synchronized long lastMissing(long version) {
    long missing = version;
    for (Span span; (span = continuing(missing - 1)) != null; ) {
      missing = span.after;
    }
    return missing;
  }

  /**
   * The first few commits after a version, or none if they are not here. A damaged file is deleted,
   * and fails as {@code CORRUPT}.
   */
  synchronized List<LoggedChange> after(long version) throws IOException {
    Span span = continuing(version);
    if (span == null) {
      return List.of();
    }
    Path file = folder.resolve(span.equals(open) ? OPEN : span.name());
    List<byte[]> found = new ArrayList<>(1);
    if (Files.exists(file)) {
      RecordFile.replay(
              FORMAT,
              file,
              (_, block) -> {
                Decoder in = new Decoder(block);
                return !(spanOf(in).continues(version) && found.add(in.bytes()));
              })
          .close();
    }
    if (found.isEmpty()) {
      throw discard(span);
    }
    List<LoggedChange> changes = new ArrayList<>();
    try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(found.getFirst()))) {
      for (Decoder in = new Decoder(plain.readAllBytes()); in.hasMore(); ) {
        changes.add(LoggedChange.decode(in));
      }
    }
    changes.removeIf(change -> change.version() <= version);
    return changes;
  }

  /** Checks a file if it is one of these, and fails like {@link #after}. */
  synchronized void check(String name) throws IOException {
    Span span = name.equals(OPEN) ? open : Span.named(name);
    if (span != null
        && (name.equals(OPEN) || sealed.containsKey(span))
        && !span.equals(spanIn(folder.resolve(name)))) {
      throw discard(span);
    }
  }

  private HindsightException discard(Span damaged) throws IOException {
    seal();
    delete(damaged);
    return new HindsightException(
        ErrorCode.CORRUPT, folder.resolve(damaged.name()) + " was damaged");
  }

  /** Takes over a copy of a peer's file, if it is sound. */
  void adopt(Span span, Path copy) throws IOException {
    if (!span.equals(spanIn(copy))) {
      throw new HindsightException(ErrorCode.CORRUPT, "a peer's " + span.name() + " is damaged");
    }
    synchronized (this) {
      DurableFiles.publish(copy, folder.resolve(span.name()));
      enter(span);
    }
  }

  /** The last version that any file has, or 0. */
  synchronized long newest() {
    return Math.max(
        open == null ? 0 : open.through, sealed.isEmpty() ? 0 : sealed.lastKey().through);
  }

  synchronized @Nullable Span oldest() {
    return sealed.isEmpty() ? null : sealed.firstKey();
  }

  /** Gives its size. */
  synchronized Map<Object, Long> delete(Span span) throws IOException {
    Files.deleteIfExists(folder.resolve(span.name()));
    return requireNonNullElse(sealed.remove(span), Map.of());
  }

  /** The sizes of the sealed files that have a later version. */
  synchronized Map<Object, Long> filesAfter(long version) {
    Map<Object, Long> files = new HashMap<>();
    sealed.tailMap(new Span(Long.MAX_VALUE, version), false).values().forEach(files::putAll);
    return files;
  }

  @Override
  public synchronized void close() throws IOException {
    try (RecordFile _ = writing) {
      writing = null;
    }
  }
}

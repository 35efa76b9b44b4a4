package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.cli.client.ChangeLine;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the writes of a {@link Chain}, and checks that none is missing. */
final class ChainReader implements Source {
  /** The first two bytes of a gzip member. */
  private static final int MEMBER_START = 0x1f8b;

  /** Knows how far its reader has come, and not only how far it has read ahead. */
  private static final class Batches extends BufferedInputStream {
    private final FileChannel channel;

    Batches(FileChannel channel) {
      super(Channels.newInputStream(channel), Gzip.BUFFER_BYTES);
      this.channel = channel;
    }

    long offset() throws IOException {
      return channel.position() - (count - pos);
    }
  }

  final Chain chain;

  /** The batch that follows this version is at that offset of that file, or begins the next. */
  private long reached = -1;

  private long file;
  private long offset;

  ChainReader(Chain chain) {
    this.chain = chain;
  }

  /** Going on from the last call is quick. Damage to writes that are not wanted is passed over. */
  @Override
  public long read(long after, long through, Visitor visitor) throws IOException {
    if (after < through && after != reached) {
      long nearest = requireNonNullElse(chain.files().floor(after), chain.base().version());
      if (reached > after || reached < nearest) {
        reached = nearest;
        file = nearest;
        offset = 0;
      }
    }
    while (after < through && reached < through) {
      if (Files.exists(chain.file(reached))) {
        file = reached;
        offset = 0;
      }
      if (chain.file(file).toFile().length() <= offset) {
        throw new Damaged(
            "the changes after version %d are missing from %s"
                .formatted(reached, Chain.changesIn(chain.folder())),
            reached);
      }
      try (FileChannel channel = FileChannel.open(chain.file(file))) {
        if (reached < after && skipsBatch(channel, after)) {
          continue;
        }
        Selection selection = new Selection(after, through, visitor);
        Batch batch = new Batch(channel, offset);
        batch.visit(selection);
        if (batch.through > selection.wanted()) {
          return selection.wanted();
        }
        pass(batch);
      }
    }
    return through;
  }

  @Override
  public SavedVersion whole(long version) throws IOException {
    return new SavedVersion(chain, version, Instant.MAX);
  }

  private void pass(Batch batch) throws IOException {
    reached = batch.through;
    offset = batch.packed.offset();
  }

  /** Moves past the next batch, unless that may have a write after this version. */
  private boolean skipsBatch(FileChannel channel, long after) throws IOException {
    try {
      Batch batch = new Batch(channel, offset);
      batch.visit(new Selection(after, after, _ -> {}));
      if (batch.through <= after) {
        pass(batch);
      }
      return batch.through <= after;
    } catch (Damaged damage) {
      if (!findsLaterBatch(channel, after)) {
        throw damage;
      }
      return true;
    }
  }

  /** A damaged batch does not say where it ends, so this looks for the start of the next. */
  private boolean findsLaterBatch(FileChannel channel, long after) throws IOException {
    try (Batches rest = new Batches(FileChannel.open(chain.file(file)).position(offset + 1))) {
      for (int pair = 0, next = rest.read(); next >= 0; next = rest.read()) {
        pair = (pair << Byte.SIZE | next) & 0xffff;
        if (pair == MEMBER_START) {
          long start = rest.offset() - Short.BYTES;
          long follows = versionBefore(channel, start);
          if (follows > reached && follows <= after) {
            reached = follows;
            offset = start;
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The version that the batch at an offset follows, or -1 if none begins there. */
  private long versionBefore(FileChannel channel, long start) throws IOException {
    try {
      Batch batch = new Batch(channel, start);
      try (batch.lines) {
        return batch.readStart();
      }
    } catch (Damaged _) {
      return -1;
    }
  }

  private final class Batch {
    private final Batches packed;
    private final BufferedReader lines;
    private long through = -1;

    Batch(FileChannel channel, long start) throws IOException {
      packed = new Batches(channel.position(start));
      try {
        lines = Gzip.reader(new GzipCompressorInputStream(CloseShieldInputStream.wrap(packed)));
      } catch (IOException _) {
        throw damaged();
      }
    }

    /** It reads on to the end, where the checksum is. */
    void visit(Selection selection) throws IOException {
      try (lines) {
        try {
          visitLines(selection);
        } catch (RuntimeException failure) {
          // A line that makes no sense may be the first sign of damage.
          while (!(failure instanceof Damaged) && next() != null) {}
          throw failure;
        }
      }
    }

    /** The version that its first line names, or -1. */
    long readStart() {
      String line = next();
      return line != null && line.matches(Chain.AFTER + "\\d{1,18}")
          ? Long.parseLong(line.substring(Chain.AFTER.length()))
          : -1;
    }

    private void visitLines(Selection selection) throws IOException {
      if (readStart() != reached) {
        throw damaged();
      }
      for (String line = next(); line != null; line = next()) {
        if (line.startsWith(Chain.THROUGH)) {
          through = Long.parseLong(line.substring(Chain.THROUGH.length()));
        } else {
          selection.take(ChangeLine.of(line));
        }
      }
      if (through <= reached) {
        throw damaged();
      }
    }

    private @Nullable String next() {
      try {
        return lines.readLine();
      } catch (IOException _) {
        throw damaged();
      }
    }

    private Damaged damaged() {
      return new Damaged(chain.file(file) + " is cut short or damaged", reached);
    }
  }
}

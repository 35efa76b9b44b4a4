package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNullElse;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the writes of a {@link Chain}, and checks that none is missing. */
final class ChainReader {
  private static final String TIME = "H time \"";

  /** Takes writes in order. After a failure, whatever it got must be thrown away. */
  interface Visitor {
    /** Whether to go on with a write that was committed at this time. */
    default boolean takes(Instant time) {
      return true;
    }

    /** Takes any other line of a write. */
    void line(String line) throws IOException;
  }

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

  /**
   * Reads the writes after one version, up to another. Going on from the last call is quick.
   *
   * @return the version that the visitor has reached, which is lower if it has declined a write
   */
  long read(long after, long through, Visitor visitor) throws IOException {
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
        Batches batches = new Batches(channel.position(offset));
        Batch batch = new Batch(batches);
        long wanted = batch.visit(after, through, visitor);
        if (batch.through > wanted) {
          return wanted;
        }
        reached = batch.through;
        offset = batches.offset();
      }
    }
    return through;
  }

  private final class Batch {
    private final BufferedReader lines;
    private long through = -1;

    Batch(InputStream packed) {
      try {
        lines = Gzip.reader(new GzipCompressorInputStream(CloseShieldInputStream.wrap(packed)));
      } catch (IOException _) {
        throw damaged();
      }
    }

    /** Gives the last version that is wanted. It reads on to the end, where the checksum is. */
    long visit(long after, long wanted, Visitor visitor) throws IOException {
      try (lines) {
        try {
          return visitLines(after, wanted, visitor);
        } catch (RuntimeException failure) {
          // A line that makes no sense may be the first sign of damage.
          while (!(failure instanceof Damaged) && next() != null) {}
          throw failure;
        }
      }
    }

    private long visitLines(long after, long last, Visitor visitor) throws IOException {
      if (!(Chain.AFTER + reached).equals(next())) {
        throw damaged();
      }
      long wanted = last;
      long version = reached;
      for (String line = next(); line != null; line = next()) {
        if (line.startsWith(Chain.THROUGH)) {
          through = Long.parseLong(line.substring(Chain.THROUGH.length()));
        } else if (line.startsWith(Chain.VERSION)) {
          version = Chain.versionIn(line);
        } else if (version > after && version <= wanted) {
          if (!line.startsWith(TIME)) {
            visitor.line(line);
          } else if (!visitor.takes(
              Instant.parse(line.substring(TIME.length(), line.lastIndexOf('"'))))) {
            wanted = version - 1;
          }
        }
      }
      if (through <= reached) {
        throw damaged();
      }
      return wanted;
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

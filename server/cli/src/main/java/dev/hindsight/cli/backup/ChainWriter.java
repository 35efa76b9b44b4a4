package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.cli.client.ChangesAnswer;
import dev.hindsight.core.Folders;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;

/** Adds answers of the change stream to a {@link Chain}. A batch counts once the head names it. */
final class ChainWriter {
  private static final long FILE_BYTES = 16 << 20;

  /** A long answer is saved in parts, so that one which breaks off has not been in vain. */
  private static final long BATCH_CHARACTERS = 32 << 20;

  final Chain chain;
  private Head head;

  /** It adds nothing to a chain that has lost files, now or later, but throws {@link Damaged}. */
  ChainWriter(Chain chain) throws IOException {
    this.chain = chain;
    head = chain.head();
    chain.requireFiles(head);
    Folders.create(Chain.changesIn(chain.folder()));
    head.write(chain.headFile());
  }

  Head head() {
    return head;
  }

  void move(Head next) throws IOException {
    next.write(chain.headFile());
    head = next;
  }

  /** Saves an answer to its end. It has every write that was acknowledged by a time of day. */
  void append(ChangesAnswer stream, long askedMillis) throws IOException {
    chain.requireFiles(head);
    ChangeLine line = stream.nextLine();
    while (line != null || head.through() < stream.through()) {
      appendBatch(line, stream, askedMillis);
      line = stream.nextLine();
    }
    // Also an earlier time, since the last may have come from a clock that was ahead.
    if (head.millis() != askedMillis) {
      move(head.asOf(askedMillis));
    }
  }

  private void appendBatch(@Nullable ChangeLine first, ChangesAnswer stream, long askedMillis)
      throws IOException {
    boolean full = head.bytes() >= FILE_BYTES;
    long file = full ? head.through() : head.file();
    long start = full ? 0 : head.bytes();
    long earlierBytes = head.earlierBytes() + head.bytes() - start;
    // A copy that was made while the folder grew may have files past its head.
    for (long later : chain.files().tailSet(head.file(), false)) {
      Files.delete(chain.file(later));
    }
    try (FileChannel channel = BackupFolder.openPrivate(chain.file(file))) {
      channel.truncate(start).position(start);
      long through;
      try (BufferedWriter out =
          Gzip.writer(CloseShieldOutputStream.wrap(Channels.newOutputStream(channel)))) {
        out.write(Chain.AFTER + head.through() + "\n");
        through = copy(first, stream, out);
        out.write(Chain.THROUGH + through + "\n");
      }
      channel.force(false);
      if (start == 0) {
        Folders.sync(Chain.changesIn(chain.folder()));
      }
      long millis = through == stream.through() ? askedMillis : head.millis();
      move(new Head(through, millis, file, channel.position(), earlierBytes, head.eras()));
    }
  }

  /** Copies whole writes, and gives the version that they reach. */
  private static long copy(@Nullable ChangeLine first, ChangesAnswer stream, BufferedWriter out)
      throws IOException {
    long version = 0;
    long characters = 0;
    for (ChangeLine line = first; line != null; line = stream.nextLine()) {
      out.append(line.text()).append('\n');
      characters += line.text().length();
      if (line.kind() == ChangeLine.Kind.VERSION) {
        version = line.version();
      } else if (characters >= BATCH_CHARACTERS && line.kind() == ChangeLine.Kind.COMMIT) {
        return version;
      }
    }
    return stream.through();
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * A base that is merged from a {@link Chain}'s own files. It costs the cluster no export, and the
 * chain can grow meanwhile.
 *
 * @param from the chain
 * @param at its head at the base's version
 * @param merged the new chain, which is not yet part of the backup
 */
record SyntheticBase(Chain from, Head at, Chain merged) {
  /** A base cannot be dated just now. The backup itself is sound. */
  static final class ClockIsBehind extends HindsightException {
    ClockIsBehind(Instant lastWrite) {
      super(
          ErrorCode.NOT_READY,
          "this machine's clock is behind the cluster's, whose last write is dated " + lastWrite);
    }
  }

  /**
   * Writes what a restore of a head's version would load.
   *
   * @param savedMillis a time of day by which the chain had that head
   */
  static SyntheticBase merge(Chain from, Head at, long savedMillis, Path place) throws IOException {
    Path data = Folders.create(place).resolve(Backup.DATA);
    try (SavedVersion saved = new SavedVersion(from, at.through(), Instant.MAX)) {
      // A restore to any time since the base's date would get that write.
      if (saved.writtenMillis() > savedMillis + TimeCut.DELAY.toMillis()) {
        throw new ClockIsBehind(Instant.ofEpochMilli(saved.writtenMillis()));
      }
      try (BufferedWriter out =
          Gzip.writer(Channels.newOutputStream(BackupFolder.openPrivate(data)))) {
        saved.quads(quad -> out.append(quad).append('\n'));
      }
      // A head may include writes from just after its time, which a restore to that must leave out.
      long millis = Math.max(at.millis(), Math.min(savedMillis, saved.writtenMillis()));
      Backup base = saved.manifest().asBase(millis, at.eras(), Files.size(data));
      base.write(place);
      return new SyntheticBase(from, at, new Chain(place, base));
    }
  }

  /** Copies the batches that have been added meanwhile, so that both chains end alike. */
  void catchUp(Head last) throws IOException {
    Folders.create(Chain.changesIn(merged.folder()));
    long file = at.through();
    long bytes = 0;
    long earlierBytes = 0;
    for (long source : from.files().subSet(at.file(), true, last.file(), true)) {
      long start = source == at.file() ? at.bytes() : 0;
      long end = source == last.file() ? last.bytes() : Files.size(from.file(source));
      if (start < end) {
        file = source == at.file() ? at.through() : source;
        earlierBytes += bytes;
        bytes = end - start;
        copy(from.file(source), start, bytes, merged.file(file));
      }
    }
    new Head(last.through(), last.millis(), file, bytes, earlierBytes, last.eras())
        .write(merged.headFile());
    Folders.sync(Chain.changesIn(merged.folder()));
    merged.verifyChanges();
  }

  private static void copy(Path source, long start, long bytes, Path target) throws IOException {
    try (FileChannel in = FileChannel.open(source);
        FileChannel out = BackupFolder.openPrivate(target)) {
      BoundedInputStream.builder()
          .setInputStream(Channels.newInputStream(in.position(start)))
          .setMaxCount(bytes)
          .get()
          .transferTo(Channels.newOutputStream(out));
      out.force(false);
    }
  }
}

package dev.hindsight.replica.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.replica.folder.SharedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far each following backup has saved a shard's changes. A mark is the name of an empty file
 * among them, so it moves on a full disk too, and a power cut can only move it back. It lapses when
 * the changes of its time do. Methods block; for any thread.
 */
public final class BackupMarks {
  private static final Pattern NAME = Pattern.compile("backup-([0-9a-f]{16})-(\\d{1,18})");
  private static final int MOST = 64;

  /** A backup had saved the changes through a version when it was last heard, so long ago. */
  public record Mark(long backup, long through, long ageMillis) {
    void encode(Encoder out) {
      out.fixed(backup).number(through).number(ageMillis);
    }

    static Mark decode(Decoder in) {
      return new Mark(in.fixed(), in.number(), in.number());
    }
  }

  private final Path folder;
  private final ChangeClock clock;

  /** By backup. */
  private final Map<Long, Long> saved = new HashMap<>();

  BackupMarks(Path folder, ChangeClock clock) {
    this.folder = folder;
    this.clock = clock;
    in(folder, clock).forEach(mark -> saved.merge(mark.backup, mark.through, Math::min));
  }

  /** Lists a log's folder, which need not be open. */
  static List<Mark> in(Path folder, ChangeClock clock) {
    return SharedDisk.children(folder)
        .map(path -> NAME.matcher(path.toFile().getName()))
        .filter(Matcher::matches)
        .map(
            name ->
                new Mark(
                    HexFormat.fromHexDigitsToLong(name.group(1)),
                    Long.parseLong(name.group(2)),
                    clock.ageMillis(folder.resolve(name.group()))))
        .toList();
  }

  private Path pathOf(long backup, long through) {
    return folder.resolve("backup-" + HexFormat.of().toHexDigits(backup) + "-" + through);
  }

  /** Takes the backup's own word, or a peer's, unless it has heard more lately. */
  public synchronized void note(Mark mark) throws IOException {
    Path file = pathOf(mark.backup, mark.through);
    Long known = saved.get(mark.backup);
    if (known == null) {
      // Near its end, peers would hand a mark back and forth.
      if (saved.size() >= MOST
          || mark.ageMillis + 2 * ChangeClock.MOST_LAG_MILLIS > ChangeLog.LONGEST.toMillis()) {
        return;
      }
    } else if (mark.ageMillis > 0 && mark.through <= known) {
      return;
    }
    if (known != null && Files.exists(pathOf(mark.backup, known))) {
      Files.move(pathOf(mark.backup, known), file, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.write(Folders.create(folder).resolve(file.getFileName()), new byte[0]);
    }
    clock.setAge(file, mark.ageMillis);
    saved.put(mark.backup, mark.through);
  }

  /** The last version that every following backup has saved. With none, that is any. */
  public synchronized long savedByAll() throws IOException {
    for (Map.Entry<Long, Long> mark : Map.copyOf(saved).entrySet()) {
      Path file = pathOf(mark.getKey(), mark.getValue());
      if (clock.ageMillis(file) > ChangeLog.LONGEST.toMillis()) {
        Files.deleteIfExists(file);
        saved.remove(mark.getKey());
      }
    }
    return saved.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }
}

package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.PrimaryVersion;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How far a {@link Chain} goes. Any bytes past it are of an addition that was cut off.
 *
 * @param millis it has all writes that were acknowledged by this time of day
 * @param file the last file of changes, by the version that it follows
 * @param bytes that file's length
 * @param earlierBytes that of all the files before it
 * @param eras those of the cluster, each with the last version that it took over. They tell it from
 *     others, and from itself after it lost writes
 */
record Head(
    long through, long millis, long file, long bytes, long earlierBytes, Map<Long, Long> eras) {
  private static final SealedFile FILE = new SealedFile("backup head", 1);

  static Head read(Path path) throws IOException {
    Decoder in = FILE.read(path);
    Map<Long, Long> eras =
        in.list(_ -> Map.entry(in.number(), in.number())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return new Head(in.number(), in.number(), in.number(), in.number(), in.number(), eras);
  }

  void write(Path path) throws IOException {
    FILE.write(
        path,
        out ->
            out.list(eras.entrySet(), (_, era) -> out.number(era.getKey()).number(era.getValue()))
                .number(through)
                .number(millis)
                .number(file)
                .number(bytes)
                .number(earlierBytes));
  }

  /** The present one. Their numbers rise. */
  long era() {
    return Collections.max(eras.keySet());
  }

  PrimaryVersion last() {
    return new PrimaryVersion(era(), through);
  }

  /** Whether the cluster's history leads through a version of an era. */
  boolean includes(long era, long version) {
    return new Timeline(
            Ancestry.FIRST,
            new TreeMap<>(eras)
                .entrySet().stream()
                    .map(each -> new Timeline.Era(each.getKey(), each.getValue(), 0, 0))
                    .toList())
        .includes(era, version);
  }

  Head in(Map<Long, Long> later) {
    return new Head(through, millis, file, bytes, earlierBytes, later);
  }

  Head asOf(long laterMillis) {
    return new Head(through, laterMillis, file, bytes, earlierBytes, eras);
  }
}

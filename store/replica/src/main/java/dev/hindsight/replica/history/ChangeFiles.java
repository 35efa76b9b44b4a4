package dev.hindsight.replica.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A file of {@link ChangeParts} or a folder of {@link BulkChanges}, as a peer is told of it.
 *
 * @param files its own name, or those of the files in it, with their sizes
 */
public record ChangeFiles(String name, long ageMillis, Map<String, Long> files) {
  private static final Pattern PATH = Pattern.compile("\\d{1,18}(-\\d{1,18}\\.log|/\\w[\\w.-]*)?");

  /** Lists a log's folder, which need not be open. It blocks. */
  public static List<ChangeFiles> list(Path folder) {
    ChangeClock clock = new ChangeClock(folder);
    return SharedDisk.children(folder)
        .filter(path -> PATH.matcher(path.toFile().getName()).matches())
        .map(
            path ->
                new ChangeFiles(
                    path.toFile().getName(),
                    clock.ageMillis(path),
                    (Files.isDirectory(path) ? SharedDisk.children(path) : Stream.of(path))
                        .collect(
                            Collectors.toMap(
                                file -> folder.relativize(file).toString(),
                                file -> file.toFile().length()))))
        .toList();
  }

  public static byte[] encode(List<ChangeFiles> all) {
    return new Encoder().list(all, (out, each) -> each.encode(out)).toBytes();
  }

  /** It blocks. */
  public static byte[] read(Path folder, ReplicaRequest.ReadChangeFile request) throws IOException {
    return SegmentFile.readChunk(
        folder.resolve(checked(request.path())), request.offset(), SegmentFile.CHUNK_BYTES);
  }

  private static String checked(String path) {
    if (!PATH.matcher(path).matches()) {
      throw Decoder.malformed("a file of changes is called '" + path + "'");
    }
    return path;
  }

  /** A folder's version, or the one before all that a file has. */
  long start() {
    ChangeParts.Span span = ChangeParts.Span.named(name);
    return span == null ? version() : span.after();
  }

  /** The last version that it has. */
  long version() {
    ChangeParts.Span span = ChangeParts.Span.named(name);
    return span == null ? Long.parseLong(name) : span.through();
  }

  private void encode(Encoder out) {
    out.string(name)
        .number(ageMillis)
        .list(files.entrySet(), (_, file) -> out.string(file.getKey()).number(file.getValue()));
  }

  static List<ChangeFiles> decode(byte[] listing) {
    Decoder in = new Decoder(listing);
    return in.list(
        _ ->
            new ChangeFiles(
                checked(in.string()),
                in.number(),
                in.list(_ -> Map.entry(checked(in.string()), in.number())).stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
  }
}

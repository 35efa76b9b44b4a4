package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** One shard's files of a bulk load. */
record LoadFiles(int shard, List<SegmentFile> subtracted, List<SegmentFile> added) {
  /** The tag of a request to lend them. */
  static final int LEND = 4;

  static LoadFiles of(ShardBatch part) {
    return new LoadFiles(part.shard(), part.batch().subtracted(), part.batch().added());
  }

  /** Reads a request whose tag has been read. */
  static LoadFiles decode(Decoder in) {
    return new LoadFiles(in.natural(), in.list(SegmentFile::decode), in.list(SegmentFile::decode));
  }

  byte[] request() {
    return new Encoder()
        .number(LEND)
        .number(shard)
        .list(subtracted, (out, file) -> file.encode(out))
        .list(added, (out, file) -> file.encode(out))
        .toBytes();
  }

  /** In the order in which a loan numbers them. */
  List<SegmentFile> all() {
    return Stream.concat(subtracted.stream(), added.stream()).toList();
  }

  LentSegments open(Function<SegmentFile, Path> paths) throws IOException {
    return LentSegments.of(
        subtracted.stream().map(paths).toList(), added.stream().map(paths).toList());
  }
}

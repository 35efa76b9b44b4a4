package dev.hindsight.copy;

import dev.hindsight.commit.protocol.SegmentFile;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Both ends of reading the files that another node has lent. */
final class LentFiles {
  /** The first number of a request for a chunk, in either service. */
  static final int READ = 0;

  /** Encrypting a chunk holds an event loop at both ends. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final long ANSWER_MILLIS = 10_000;

  private LentFiles() {}

  /** Answers the rest of a request for a chunk. It blocks. */
  static byte[] read(Loans loans, Decoder in) throws IOException {
    return loans.read(in.fixed(), in.natural(), in.number(), CHUNK_BYTES);
  }

  /** Copies all files of an offer into a folder. It blocks, and the caller checks them. */
  static List<Path> download(
      Network network,
      String node,
      Service service,
      Loans.Offer offer,
      Path folder,
      Runnable checkCancelled)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (Loans.Item item : offer.files()) {
      int index = files.size();
      files.add(folder.resolve(item.name()));
      SegmentFile.download(
          offset -> {
            checkCancelled.run();
            byte[] request =
                new Encoder()
                    .number(READ)
                    .fixed(offer.loan())
                    .number(index)
                    .number(offset)
                    .toBytes();
            return Fiber.await(network.call(node, service, request, ANSWER_MILLIS));
          },
          item.length(),
          files.getLast());
    }
    return files;
  }
}

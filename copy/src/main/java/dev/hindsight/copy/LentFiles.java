package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Both ends of reading the files that another node has lent. */
final class LentFiles {
  /** The first number of a request for a chunk, in either service. */
  static final int READ = 0;

  /** Encrypting a chunk holds an event loop at both ends. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final long ANSWER_MILLIS = 10_000;

  /** A node that was at work on a request may be overloaded for this long before it is given up. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(40);

  private LentFiles() {}

  /** Answers the rest of a request for a chunk. It blocks. */
  static byte[] read(Loans loans, Decoder in) throws IOException {
    return loans.read(in.fixed(), in.natural(), in.number(), CHUNK_BYTES);
  }

  /**
   * Asks a node that has answered before. Starting again elsewhere would add to the load that makes
   * it slow, so only a quick failure, as of a node that is down, is final at once.
   */
  static byte[] insist(
      Network network, String node, Service service, byte[] request, Runnable checkCancelled) {
    long start = System.nanoTime();
    while (true) {
      checkCancelled.run();
      long sent = System.nanoTime();
      try {
        return Fiber.await(network.call(node, service, request, ANSWER_MILLIS));
      } catch (HindsightException failure) {
        long now = System.nanoTime();
        if (failure.code() != ErrorCode.NODE_UNREACHABLE
            || now - sent < TimeUnit.SECONDS.toNanos(1)
            || now - start > PATIENCE_NANOS) {
          throw failure;
        }
      }
    }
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
            byte[] request =
                new Encoder()
                    .number(READ)
                    .fixed(offer.loan())
                    .number(index)
                    .number(offset)
                    .toBytes();
            return insist(network, node, service, request, checkCancelled);
          },
          item.length(),
          files.getLast());
    }
    return files;
  }
}

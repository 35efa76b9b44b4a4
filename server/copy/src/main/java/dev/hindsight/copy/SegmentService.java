package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.HeldSegments;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;

/** Lends a replica's segments to gateways, which read the parts that they want. */
public final class SegmentService implements AutoCloseable {
  private static final int LEND_SHARD = 1;

  private final HeldSegments held;
  private final Path folder;
  private final SegmentLoans loans = new SegmentLoans();
  private final ExecutorService threads = BlockingWork.threads("lend");

  private SegmentService(HeldSegments held, Path folder) {
    this.held = held;
    this.folder = folder;
  }

  /** Starts serving. The folder is for it alone, and is emptied. */
  public static SegmentService start(Network network, HeldSegments held, Path folder) {
    Folders.deleteOrWarn(folder);
    SegmentService service = new SegmentService(held, folder);
    network.serve(
        Service.SEGMENTS,
        request -> BlockingWork.call(service.threads, () -> service.answer(new Decoder(request))));
    return service;
  }

  /** Asks for a shard as of a catalog's version. */
  static byte[] request(Catalog catalog, Shard shard) {
    Encoder out = new Encoder().number(LEND_SHARD).number(shard.id());
    out.number(catalog.timeline().name()).number(catalog.version());
    return out.number(catalog.lastCommit(shard.id())).toBytes();
  }

  private byte[] answer(Decoder in) throws IOException {
    int tag = in.natural();
    switch (tag) {
      case LEND_SHARD -> {
        loans.requireRoom();
        try (StoredView view =
            Fiber.await(held.open(in.natural(), in.number(), in.number(), in.number()))) {
          return loans.lend(view.lend(Files.createDirectories(folder)));
        }
      }
      case LoadFiles.LEND -> {
        loans.requireRoom();
        LoadFiles files = LoadFiles.decode(in);
        return loans.lend(files.open(file -> pathOf(files.shard(), file)));
      }
      case TermSizes.REQUEST -> {
        return TermSizes.answer(held, in);
      }
      default -> {
        return loans.answer(tag, in);
      }
    }
  }

  private Path pathOf(int shard, SegmentFile file) {
    Path path = held.loadFile(shard, file);
    if (path.toFile().length() != file.length()) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "that replica lacks a load's file");
    }
    return path;
  }

  @Override
  public void close() {
    threads.close();
    loans.close();
  }
}

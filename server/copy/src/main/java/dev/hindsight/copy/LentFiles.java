package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Reads the files that another gateway has lent. Methods block. */
record LentFiles(PatientCalls lender) {
  /** The first number of a request for a {@link Chunk}. */
  static final int READ = 0;

  /** The same for the message that a loan, which follows, has been read. */
  static final int RETURN = 3;

  /** Encrypting a chunk holds an event loop at both ends. */
  static final int CHUNK_BYTES = 256 << 10;

  /** Enough to hide round trips and disks. Queries on the same connection wait behind them. */
  private static final int CHUNKS_UNDER_WAY = 8;

  /** Part of a lent file. */
  record Chunk(long loan, int file, long offset) {
    static Chunk decode(Decoder in) {
      return new Chunk(in.fixed(), in.natural(), in.number());
    }

    byte[] request() {
      return new Encoder().number(READ).fixed(loan).number(file).number(offset).toBytes();
    }

    byte[] readFrom(Loans loans) throws IOException {
      return loans.read(loan, file, offset, CHUNK_BYTES);
    }
  }

  private record Asked(Chunk chunk, long nanos, CompletableFuture<byte[]> reply) {}

  /** Fills the files of an offer, and ends the loan. */
  void download(Arrival into) throws IOException {
    try {
      into.fill(new Window(into)::take);
    } finally {
      lender
          .network()
          .tell(
              lender.node(),
              lender.service(),
              new Encoder().number(RETURN).fixed(into.offer.loan()).toBytes());
    }
  }

  /** The chunks that have been asked for, and not yet taken. */
  private final class Window {
    private final Arrival wanted;
    private final Deque<Asked> underWay = new ArrayDeque<>();
    private int file;
    private long offset;

    Window(Arrival wanted) {
      this.wanted = wanted;
    }

    byte[] take() {
      while (underWay.size() < CHUNKS_UNDER_WAY && file < wanted.files.size()) {
        if (offset < wanted.length(file)) {
          Chunk chunk = new Chunk(wanted.offer.loan(), file, offset);
          underWay.add(new Asked(chunk, System.nanoTime(), lender.call(chunk.request())));
          offset += CHUNK_BYTES;
        } else {
          file++;
          offset = 0;
        }
      }
      Asked first = underWay.remove();
      byte[] bytes = lender.insist(first.chunk.request(), first.nanos, first.reply);
      if (bytes.length
          != Math.min(CHUNK_BYTES, wanted.length(first.chunk.file) - first.chunk.offset)) {
        throw new HindsightException(ErrorCode.NOT_READY, "a file arrived in part");
      }
      return bytes;
    }
  }
}

package dev.hindsight.rdf;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads N-Triples or N-Quads on several threads. They take turns to cut a block of whole lines from
 * the stream, and parse their blocks side by side. Of several errors, the earliest is reported.
 */
final class LineReader {
  private static final int BLOCK_BYTES = 1 << 20;

  /** A block starts so small, since many documents are a few lines. */
  private static final int FIRST_BYTES = 16 << 10;

  /** Room for the largest term, even if it is written wholly in two-character escapes. */
  private static final int MAX_LINE_BYTES = 4 * TermRules.MAX_TERM_BYTES;

  /** Room for any quad that a cluster can hold, with a literal of six-character escapes. */
  private static final int MAX_RESTORED_LINE_BYTES = 4 * MAX_LINE_BYTES;

  /** The block, the rest that follows the line, the term, and what the sink makes of it. */
  private static final int COPIES_OF_LONG_LINE = 4;

  private static final class Block {
    byte[] bytes = new byte[FIRST_BYTES];
    int length;
    long firstLine;
    final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();

    /** Its thread keeps the turn until it has parsed such a block, so a load has only one. */
    boolean isLong() {
      return bytes.length > 2 * BLOCK_BYTES;
    }

    void resize(int size) {
      memory.resizePatiently(size > 2 * BLOCK_BYTES ? (long) COPIES_OF_LONG_LINE * size : size);
      bytes = Arrays.copyOf(bytes, size);
    }
  }

  /** As {@link LineParser#parse}. */
  private interface Parser {
    int parse(byte[] bytes, int start) throws LineParser.BadLine;
  }

  private final InputStream input;
  private final Document document;
  private final String blankPrefix;
  private final ReentrantLock turn = new ReentrantLock();
  private byte[] unfinishedLine = {};
  private long nextLine = 1;
  private volatile boolean ended;
  private @Nullable RuntimeException failure;
  private long failedLine = Long.MAX_VALUE;
  private @Nullable String firstReject;
  private long firstRejectedLine = Long.MAX_VALUE;

  LineReader(InputStream input, Document document) {
    this.input = input;
    this.document = document;
    blankPrefix = document.keepsLabels() ? "" : BlankLabels.freshPrefix();
  }

  /** Returns once no sink is in use any more. A short document is read by the caller alone. */
  void read(List<WatchedSink> sinks, Executor threads) {
    Block first = new Block();
    if (cut(first)) {
      List<CompletableFuture<Void>> others = new ArrayList<>();
      for (QuadSink sink : sinks.subList(1, ended ? 1 : sinks.size())) {
        others.add(CompletableFuture.runAsync(() -> work(new Block(), parsersFor(sink)), threads));
      }
      work(first, parsersFor(sinks.getFirst()));
      CompletableFuture.allOf(others.toArray(CompletableFuture<?>[]::new)).join();
    }
    if (failure != null) {
      throw failure;
    }
    if (firstReject != null && WatchedSink.gotNothing(sinks)) {
      throw new HindsightException(
          ErrorCode.BAD_DATA, "no line is good; the first is " + firstReject);
    }
  }

  /** Reads a patch, on the caller's thread alone, since the order of its rows counts. */
  void read(Patch patch) {
    if (document.rejects() != null) {
      throw document.failure(ErrorCode.BAD_REQUEST, 0, 0, "no line of a patch can be skipped");
    }
    patch.beginFile(document.name());
    Block block = new Block();
    if (cut(block)) {
      work(block, () -> new PatchParser(document, patch)::parse);
    }
    if (failure != null) {
      throw failure;
    }
    if (patch.isInTransaction()) {
      throw document.failure(
          ErrorCode.BAD_DATA,
          nextLine - 1,
          0,
          "the patch is cut short: its last TX has no TC or TA");
    }
  }

  private Supplier<Parser> parsersFor(QuadSink sink) {
    return () -> new LineParser(document, blankPrefix, sink)::parse;
  }

  private void work(Block block, Supplier<Parser> parsers) {
    try {
      Parser parser = parsers.get();
      do {
        parse(block, parser);
        if (block.isLong()) {
          block.resize(BLOCK_BYTES);
          parser = parsers.get();
          turn.unlock();
        }
      } while (cut(block));
    } catch (RuntimeException | Error problem) {
      fail(block.firstLine, HindsightException.of(problem));
    } finally {
      block.memory.close();
      if (turn.isHeldByCurrentThread()) {
        turn.unlock();
      }
    }
  }

  private void parse(Block block, Parser parser) {
    byte[] bytes = block.bytes;
    int badByte = new Utf8Check().firstBad(bytes, 0, block.length);
    long line = block.firstLine;
    for (int at = 0; at < block.length; line++) {
      int end;
      if (badByte >= 0 && badByte <= LineParser.endOfLine(bytes, at)) {
        reject(line, badByte - at + 1, Utf8Check.PROBLEM);
        end = LineParser.endOfLine(bytes, at);
        badByte = new Utf8Check().firstBad(bytes, end, block.length);
      } else {
        try {
          end = parser.parse(bytes, at);
        } catch (LineParser.BadLine bad) {
          reject(line, bad.offset - at + 1, String.valueOf(bad.getMessage()));
          end = LineParser.endOfLine(bytes, bad.offset);
        }
      }
      at = end + (bytes[end] == '\r' && end + 1 < block.length && bytes[end + 1] == '\n' ? 2 : 1);
    }
  }

  private void reject(long line, int column, String problem) {
    HindsightException bad = document.failure(ErrorCode.BAD_DATA, line, column, problem);
    Consumer<String> rejects = document.rejects();
    if (rejects == null) {
      throw bad;
    }
    synchronized (this) {
      rejects.accept(bad.getMessage());
      if (line < firstRejectedLine) {
        firstRejectedLine = line;
        firstReject = bad.getMessage();
      }
    }
  }

  private synchronized void fail(long line, RuntimeException problem) {
    ended = true;
    if (line < failedLine) {
      failedLine = line;
      failure = problem;
    }
  }

  private boolean cut(Block block) {
    boolean filled = false;
    turn.lock();
    try {
      if (ended) {
        return false;
      }
      fill(block);
      block.firstLine = nextLine;
      nextLine += countLines(block.bytes, block.length);
      filled = true;
      return true;
    } catch (IOException unreadable) {
      fail(nextLine, RdfReader.unreadable(document, unreadable));
      return false;
    } catch (RuntimeException problem) {
      fail(nextLine, problem);
      return false;
    } finally {
      if (!filled) {
        block.memory.close();
      }
      if (!filled || !block.isLong()) {
        turn.unlock();
      }
    }
  }

  private void fill(Block block) throws IOException {
    int length = unfinishedLine.length;
    if (block.bytes.length < 2 * length) {
      block.resize(2 * length);
    }
    System.arraycopy(unfinishedLine, 0, block.bytes, 0, length);
    while (true) {
      byte[] bytes = block.bytes;
      length += input.readNBytes(bytes, length, bytes.length - length);
      if (length < bytes.length) {
        bytes[length] = '\n';
        block.length = length + 1;
        ended = true;
        return;
      }
      if (length < BLOCK_BYTES) {
        block.resize(BLOCK_BYTES);
        continue;
      }
      // A carriage return in the last place may be half of a pair.
      int end = bytes[length - 1] == '\r' ? length - 1 : length;
      while (end > 0 && !LineParser.endsLine(bytes[end - 1])) {
        end--;
      }
      if (end > 0) {
        unfinishedLine = Arrays.copyOfRange(bytes, end, length);
        block.length = end;
        return;
      }
      if (length >= (document.keepsLabels() ? MAX_RESTORED_LINE_BYTES : MAX_LINE_BYTES)) {
        throw document.failure(ErrorCode.REQUEST_TOO_LARGE, nextLine, 0, TermRules.TOO_LARGE);
      }
      block.resize(2 * length);
    }
  }

  private static int countLines(byte[] bytes, int length) {
    int lines = 0;
    int at = 0;
    for (; length - at >= Long.BYTES; at += Long.BYTES) {
      long word = ByteWords.get(bytes, at);
      if (ByteWords.places(word, '\r') != 0) {
        break;
      }
      lines += Long.bitCount(ByteWords.places(word, '\n'));
    }
    for (; at < length; at++) {
      byte unit = bytes[at];
      if (unit <= '\r'
          && (unit == '\n' || (unit == '\r' && (at + 1 == length || bytes[at + 1] != '\n')))) {
        lines++;
      }
    }
    return lines;
  }
}

package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.terms.TermIds;
import dev.hindsight.compact.terms.TermMerge;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.quads.QuadSource;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Does tasks of another node's build: it merges ranges of terms, and writes slices of tables. It
 * reads the same parts as that node, in the same order. For any thread.
 */
public final class BuildAssistant implements AutoCloseable {
  static final int SOURCES = TermMerge.RANGE_REQUEST + 1;
  static final int IDS = SOURCES + 1;
  static final int SLICE = IDS + 1;

  private final List<QuadSource> parts;
  private final Runnable checkCancelled;
  private final Allocator memory = new Allocator();
  private final Map<Integer, NumberedPart> numbered = new ConcurrentHashMap<>();
  private final ReferenceCount users;
  private volatile @Nullable SliceMerge merge;

  /**
   * @param checkCancelled called often; it throws to abandon a task
   * @param release runs once it is closed, and nothing reads the parts any more
   */
  public BuildAssistant(List<Part> parts, Runnable checkCancelled, Runnable release) {
    this.parts = parts.stream().map(Part::quads).toList();
    this.checkCancelled = checkCancelled;
    users =
        new ReferenceCount(
            () -> {
              memory.close();
              release.run();
            });
  }

  /** Answers what the builder has asked of its {@code Helper}. It blocks. */
  public byte[] answer(Decoder request) {
    users.enter();
    try {
      switch (request.natural()) {
        case TermMerge.RANGE_REQUEST -> {
          return TermMerge.answer(request, parts, memory, checkCancelled);
        }
        case SLICE -> {
          return writeSlice(request);
        }
        case SOURCES -> merge = new SliceMerge(this::part, Sources.decode(request), checkCancelled);
        case IDS -> takeIds(request);
        default -> throw Decoder.malformed("unknown task of a build");
      }
      return new byte[0];
    } finally {
      users.leave();
    }
  }

  private NumberedPart part(int number) {
    return requireNonNull(numbered.get(number));
  }

  private void takeIds(Decoder in) {
    int number = in.natural();
    if (in.bool()) {
      QuadSource quads = parts.get(number);
      if (in.natural() != quads.termCount()) {
        throw Decoder.malformed("a builder has other parts than its helper");
      }
      TermIds ids = new TermIds(quads.termCount(), memory);
      numbered.put(number, new NumberedPart(quads, ids, in.ints(), BitSet.valueOf(in.bytes())));
    }
    for (int left = in.count(); left > 0; left--) {
      part(number).ids().addPage(in);
    }
  }

  private byte[] writeSlice(Decoder in) {
    for (int done : in.ints()) {
      requireNonNull(numbered.remove(done)).ids().free();
    }
    int chunkRows = in.natural();
    Rows subjects = new Rows();
    Encoder result = new Encoder();
    requireNonNull(merge)
        .write(SliceMerge.Slice.decode(in), chunkRows, memory, subjects::addAll)
        .moveTo(result, memory);
    subjects.encode(result);
    return result.toBytes();
  }

  /** Tasks that are running end first. */
  @Override
  public void close() {
    users.close(() -> {});
  }
}

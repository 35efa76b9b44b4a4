package dev.hindsight.text.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Where segments are written.
 *
 * @param heapText a permit for each further byte of text whose segment may lie in the heap
 * @param checkWanted called often; it throws to abandon the work
 */
record SegmentFactory(Corpus corpus, Path folder, Semaphore heapText, Runnable checkWanted) {
  /**
   * Many terms are cut into tiers, each with so many times as many as all shorter ones. A search
   * that matches much, as a short prefix does, then has its best matches before it reads the large
   * tiers.
   */
  private static final int TIER_GROWTH = 16;

  static final int LEAST_TIER = 1 << 15;

  /** The source must give the same ids twice. */
  List<Segment> write(Consumer<IntConsumer> ids) throws IOException {
    TermReader all = corpus.terms();
    TermReader terms =
        (id, into) -> {
          checkWanted.run();
          all.read(id, into);
        };
    List<Segment> tiers = new ArrayList<>();
    try (RankOrder order = new RankOrder(ids, terms)) {
      for (int to = order.size(), from; to > 0; to = from) {
        from = to / TIER_GROWTH < LEAST_TIER ? 0 : to / TIER_GROWTH;
        tiers.addFirst(SegmentWriter.write(order, from, to, terms, this));
      }
      return tiers;
    } catch (IOException | RuntimeException | Error failure) {
      tiers.forEach(Segment::release);
      tiers.forEach(Segment::tryFree);
      throw failure;
    }
  }

  /** A replica may share the disk, and would refuse writes if an index filled it. */
  Path newFolder(long textBytes) throws IOException {
    if (Files.getFileStore(folder).getUsableSpace() / 3 < textBytes) {
      throw new IOException("the disk has too little room");
    }
    return Files.createTempDirectory(folder, "segment-");
  }
}

package dev.hindsight.compact.memory;

import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Gathers records and blobs into an {@link Image}. No blob is copied. For one thread. */
public final class ImageWriter implements AutoCloseable {
  private static final int PAGE_BYTES = 1 << 20;

  private final Allocator ofPages = new Allocator();
  private final List<Blob> pages = new ArrayList<>();
  private final List<Blob> blobs = new ArrayList<>();
  private Encoder page = new Encoder();
  private boolean finished;

  public void record(Encoder record) {
    if (page.size() >= PAGE_BYTES) {
      endPage();
    }
    page.bytes(record.toBytes());
  }

  public void blob(Blob blob) {
    blobs.add(blob);
  }

  private void endPage() {
    pages.add(ofPages.allocate(page.size(), ThreadLocalRandom.current().nextLong()));
    pages.getLast().buffer().put(page.array(), 0, page.size());
    page = new Encoder();
  }

  /** The blobs, which are an allocator's, must stay until the image runs the callback. */
  public Image finish(Allocator allocator, Runnable release) {
    endPage();
    List<Blob> all = Stream.concat(pages.stream(), blobs.stream()).toList();
    finished = true;
    return new Image(all, pages.size(), ofPages, allocator, release);
  }

  @Override
  public void close() {
    if (!finished) {
      ofPages.close();
    }
  }
}

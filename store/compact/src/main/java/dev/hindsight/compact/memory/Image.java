package dev.hindsight.compact.memory;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All of a store at one version, as blobs in memory: its own, and some pages of records that say
 * what those are. It travels as an outline, and then as the blobs' bytes end to end. The memory
 * stays until its last holder closes it. For any thread.
 */
public final class Image implements AutoCloseable {
  /** That of the store's own blobs. */
  public final Allocator allocator;

  /** The pages, and then the others. */
  final List<Blob> blobs;

  final int pages;

  private final Allocator ofPages;
  private final long[] starts;
  private final AtomicInteger holders = new AtomicInteger(1);
  private volatile Runnable release;

  Image(List<Blob> blobs, int pages, Allocator ofPages, Allocator allocator, Runnable release) {
    this.blobs = blobs;
    this.pages = pages;
    this.ofPages = ofPages;
    this.allocator = allocator;
    this.release = release;
    starts = new long[blobs.size() + 1];
    for (int i = 0; i < blobs.size(); i++) {
      starts[i + 1] = starts[i] + blobs.get(i).bytes();
    }
  }

  /** One that is yet to be filled, and takes memory only as it is. */
  public static Image blank(Decoder outline) {
    Allocator ofPages = new Allocator();
    Allocator allocator = new Allocator();
    try {
      int pages = outline.natural();
      List<Blob> blobs = new ArrayList<>();
      for (int i = 0, count = outline.count(); i < count; i++) {
        blobs.add((i < pages ? ofPages : allocator).allocate(outline.natural(), outline.fixed()));
      }
      return new Image(blobs, pages, ofPages, allocator, allocator::close);
    } catch (RuntimeException | Error failure) {
      ofPages.close();
      allocator.close();
      throw failure;
    }
  }

  public Encoder outline(Encoder out) {
    return out.number(pages).list(blobs, (_, blob) -> out.number(blob.bytes()).fixed(blob.name()));
  }

  public long bytes() {
    return starts[blobs.size()];
  }

  /** Fills a buffer with the bytes from an offset on. */
  public void read(long offset, ByteBuffer into) {
    for (long at = offset; into.hasRemaining(); ) {
      ByteBuffer part = partAt(at, into.remaining());
      at += part.remaining();
      into.put(part);
    }
  }

  /** The reverse, for a blank one. */
  public void write(long offset, ByteBuffer from) {
    for (int done = 0; done < from.remaining(); ) {
      ByteBuffer part = partAt(offset + done, from.remaining() - done);
      part.put(0, from, from.position() + done, part.remaining());
      done += part.remaining();
    }
  }

  private ByteBuffer partAt(long offset, int mostBytes) {
    int found = Arrays.binarySearch(starts, offset);
    int index = found >= 0 ? found : ~found - 1;
    Blob blob = blobs.get(index);
    int start = (int) (offset - starts[index]);
    return blob.buffer().slice(start, Math.min(mostBytes, blob.bytes() - start));
  }

  /** Hears that a store has taken over its allocator, and how to let go of that store's blobs. */
  public void releaseBy(Runnable letGo) {
    release = letGo;
  }

  /** Adds a holder. It fails only if every holder has let go. */
  public boolean tryRetain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void close() {
    if (holders.decrementAndGet() == 0) {
      ofPages.close();
      release.run();
    }
  }
}

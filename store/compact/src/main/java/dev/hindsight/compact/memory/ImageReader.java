package dev.hindsight.compact.memory;

import dev.hindsight.core.Decoder;
import java.util.Iterator;

/** Gives what an {@link ImageWriter} was given, in the same order. For one thread. */
public final class ImageReader {
  private final Iterator<Blob> pages;
  private final Iterator<Blob> blobs;
  private Decoder page = new Decoder(new byte[0]);

  public ImageReader(Image image) {
    pages = image.blobs.subList(0, image.pages).iterator();
    blobs = image.blobs.listIterator(image.pages);
  }

  public Decoder record() {
    if (!page.hasMore()) {
      page = new Decoder(pages.next().toBytes());
    }
    return new Decoder(page.bytes());
  }

  public Blob blob() {
    return blobs.next();
  }
}

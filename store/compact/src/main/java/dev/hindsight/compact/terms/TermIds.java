package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.PackedSequence;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;

/** One source's ids, by ordinal. They last until they are freed, or their memory is. */
public final class TermIds {
  private static final int PAGE_BITS = 16;
  static final int PAGE = 1 << PAGE_BITS;

  private final PackedSequence[] pages;
  private final List<Blob> blobs = new ArrayList<>();
  private final Allocator memory;
  private final int count;

  /** For so many terms. Its pages are then added in order. */
  public TermIds(int count, Allocator memory) {
    this.memory = memory;
    this.count = count;
    pages = new PackedSequence[(count >>> PAGE_BITS) + 1];
  }

  /** Adds the next page. The first has a place for ordinal 0, which no term has. */
  void addPage(int[] ids, int size, BitBuffer out) {
    Encoder header = new Encoder();
    PackedSequence.write(index -> ids[index], size, out, header);
    add(out.finish(header, memory));
  }

  /** Adds the next page of another node's. */
  public void addPage(Decoder in) {
    add(Blob.decode(in, memory));
  }

  private void add(Blob page) {
    pages[blobs.size()] = PackedSequence.read(page, page.header());
    blobs.add(page);
  }

  /** Its pages, for another node. */
  public List<Blob> pages() {
    return blobs;
  }

  public void free() {
    blobs.forEach(memory::free);
    blobs.clear();
  }

  public int of(int ordinal) {
    return (int) pages[ordinal >>> PAGE_BITS].get(ordinal & (PAGE - 1));
  }

  /** Replaces the first so many ordinals with their ids. */
  public void replace(int[] ordinals, int size) {
    PackedSequence[] all = pages;
    for (int i = 0; i < size; i++) {
      ordinals[i] = (int) all[ordinals[i] >>> PAGE_BITS].get(ordinals[i] & (PAGE - 1));
    }
  }

  /** Replaces ordinals that ascend. Each is looked up once, however often it repeats. */
  public void replaceSorted(int[] ordinals, int size, int[] scratch) {
    int distinct = 0;
    for (int i = 0, last = -1; i < size; i++) {
      int ordinal = ordinals[i];
      distinct += (last - ordinal) >>> 31;
      scratch[distinct - 1] = ordinal;
      ordinals[i] = distinct - 1;
      last = ordinal;
    }
    replace(scratch, distinct);
    for (int i = 0; i < size; i++) {
      ordinals[i] = scratch[ordinals[i]];
    }
  }

  /**
   * The first ordinal whose id is not below one, or their end. Only a build's ascend, so a load may
   * ask only for an id below all or above all.
   */
  public int firstFrom(int id) {
    return TermSearches.firstWhere(1, count + 1, ordinal -> of(ordinal) >= id);
  }
}

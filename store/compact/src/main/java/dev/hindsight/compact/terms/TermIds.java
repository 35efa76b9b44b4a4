package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import java.util.ArrayList;
import java.util.List;

/** One source's ids, by ordinal. They last until they are freed, or their memory is. */
public final class TermIds {
  /** Their addresses. */
  private final long[] pages;

  private final List<Blob> blobs = new ArrayList<>();
  private final Allocator memory;
  private final int count;

  /** For so many terms. Its pages are then added in order. */
  public TermIds(int count, Allocator memory) {
    this.memory = memory;
    this.count = count;
    pages = new long[(count >>> IdPage.SIZE_BITS) + 1];
  }

  /**
   * Adds the next page, and overwrites its ids. The first has a place for ordinal 0, which no term
   * has.
   */
  void addPage(int[] ids, int size, BitBuffer out) {
    add(IdPage.write(ids, size, out, memory));
  }

  /** Adds the next page of another node's. */
  public void addPage(Decoder in) {
    add(Blob.decode(in, memory));
  }

  private void add(Blob page) {
    pages[blobs.size()] = page.address();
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
    return IdPage.get(pages[ordinal >>> IdPage.SIZE_BITS], ordinal);
  }

  /**
   * Replaces the first so many ordinals with their ids. Each read of memory has a loop of its own,
   * since many more cache misses overlap when few instructions lie between them. The two arrays are
   * scratch.
   */
  public void replace(int[] ordinals, int size, long[] entries, long[] words) {
    long[] all = pages;
    for (int i = 0; i < size; i++) {
      entries[i] = IdPage.entryOf(all[ordinals[i] >>> IdPage.SIZE_BITS], ordinals[i]);
    }
    for (int i = 0; i < size; i++) {
      long page = all[ordinals[i] >>> IdPage.SIZE_BITS];
      words[i] = page * Byte.SIZE + IdPage.bitOf(entries[i], ordinals[i]);
    }
    for (int i = 0; i < size; i++) {
      words[i] = Memory.bitsFrom(0, words[i]);
    }
    for (int i = 0; i < size; i++) {
      ordinals[i] = IdPage.numberOf(entries[i], ordinals[i], words[i]);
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

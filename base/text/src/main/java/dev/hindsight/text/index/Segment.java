package dev.hindsight.text.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;

/**
 * Some terms as Lucene documents in {@link RankOrder}, so that each word's postings begin with its
 * best matches. A second index has the distinct words as documents, under their trigrams.
 */
final class Segment {
  /** The indexed field of both. */
  static final String TOKENS = "tokens";

  /** The stored field of both: a term's id, or a word. */
  static final String VALUE = "value";

  /** The field that marks unusual texts. It is apart, so that no search takes a mark for a word. */
  static final String MARKS = "marks";

  /** Marks a text that has a cut word. */
  static final String CUT = "cut";

  /** Marks a text whose words are not indexed, so that any search may match it. */
  static final String UNREAD = "unread";

  static final int GRAM = 3;

  /** It follows each word in its trigrams, so that an ending of two letters has one too. */
  static final String WORD_END = " ";

  /** Tells it from every other, also in a later process. */
  final long name;

  final LeafReader texts;
  final LeafReader words;
  final WordGraphs graphs;
  final SegmentFiles files;
  final long bytes;

  /** By length, the first document that is longer. */
  final int[] ends;

  private final AtomicInteger holders = new AtomicInteger(1);

  Segment(
      long name,
      LeafReader texts,
      LeafReader words,
      WordGraphs graphs,
      int[] ends,
      SegmentFiles files) {
    this.name = name;
    this.texts = texts;
    this.words = words;
    this.graphs = graphs;
    this.ends = ends;
    this.files = files;
    bytes = files.bytes();
  }

  int size() {
    return texts.maxDoc();
  }

  /** The length of a document's text, which is known to be at least so much. */
  int length(int document, int least) {
    int length = least;
    while (ends[length] <= document) {
      length++;
    }
    return length;
  }

  /** Gives the ids of ascending documents. */
  IntUnaryOperator ids() {
    NumericDocValues ids = InMemory.get(() -> texts.getNumericDocValues(VALUE));
    return document -> {
      try {
        ids.advanceExact(document);
        return (int) ids.longValue();
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
    };
  }

  IntStream allIds() {
    return IntStream.range(0, size()).map(ids());
  }

  /** Only for a caller who knows that it is held. */
  void retain() {
    holders.incrementAndGet();
  }

  void release() {
    holders.decrementAndGet();
  }

  /**
   * Frees it unless it is held. Unmapping stops all threads briefly, so readers leave it undone.
   */
  boolean tryFree() {
    boolean isFree = holders.get() == 0;
    if (isFree) {
      files.close();
    }
    return isFree;
  }
}

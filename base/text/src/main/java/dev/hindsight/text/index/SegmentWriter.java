package dev.hindsight.text.index;

import dev.hindsight.core.Slice;
import dev.hindsight.text.Folding;
import dev.hindsight.text.Scorer;
import dev.hindsight.text.Words;
import dev.hindsight.text.index.SegmentFiles.Part;
import java.io.IOException;
import java.io.StringReader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Writes one {@link Segment}. */
final class SegmentWriter {
  /** Lucene holds all words of a document in the heap, and folding may make it 18 times as long. */
  private static final int MOST_BYTES_READ = 256 << 10;

  private static final long BUFFER_MIB = Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 32);
  private static final FieldType POSTINGS = new FieldType();

  /** Lucene's advice to turn on the vector API is for other kinds of search. */
  private static final Logger ADVICE = Logger.getLogger("org.apache.lucene.internal.vectorization");

  static {
    ADVICE.setLevel(Level.OFF);
    POSTINGS.setIndexOptions(IndexOptions.DOCS);
    POSTINGS.setOmitNorms(true);
    POSTINGS.freeze();
  }

  private interface Filling {
    void addTo(IndexWriter writer) throws IOException;
  }

  private final SegmentFactory segmentFactory;
  private final SegmentFiles files;

  private SegmentWriter(SegmentFactory segmentFactory, SegmentFiles files) {
    this.segmentFactory = segmentFactory;
    this.files = files;
  }

  /** Of the ranks from one and below another, of which there is at least one. */
  static Segment write(
      RankOrder order, int from, int to, TermReader terms, SegmentFactory segmentFactory)
      throws IOException {
    int[] ends = new int[Scorer.MOST_LENGTH + 1];
    long textBytes = 0;
    Slice term = new Slice();
    for (int rank = from; rank < to; rank++) {
      terms.read(order.get(rank), term);
      ends[Scorer.length(term)] = rank - from + 1;
      textBytes += term.length();
    }
    SegmentFiles files = new SegmentFiles(segmentFactory, textBytes);
    try {
      return new SegmentWriter(segmentFactory, files)
          .write(order, from, to, terms, Arrays.copyOf(ends, Scorer.length(term) + 1));
    } catch (IOException | RuntimeException | Error failure) {
      files.close();
      throw failure;
    }
  }

  private Segment write(RankOrder order, int from, int to, TermReader terms, int[] ends)
      throws IOException {
    Slice term = new Slice();
    LeafReader texts =
        index(
            Part.TEXTS,
            writer -> {
              Field text = new Field(Segment.TOKENS, "", POSTINGS);
              Field id = new NumericDocValuesField(Segment.VALUE, 0);
              List<Field> document = List.of(text, id);
              for (int rank = from; rank < to; rank++) {
                terms.read(order.get(rank), term);
                boolean isRead = term.length() <= MOST_BYTES_READ;
                String folded = isRead ? Folding.foldBothReadings(term.text()) : "";
                text.setStringValue(folded);
                id.setLongValue(order.get(rank));
                String mark =
                    isRead ? Words.hasCutWord(folded) ? Segment.CUT : null : Segment.UNREAD;
                writer.addDocument(
                    mark == null
                        ? document
                        : List.of(text, id, new StringField(Segment.MARKS, mark, Field.Store.NO)));
              }
            });
    LeafReader words = index(Part.WORDS, writer -> addWords(texts, writer));
    Terms all = Terms.getTerms(texts, Segment.TOKENS);
    WordGraphs graphs =
        files.fill(
            Part.GRAPHS,
            directory -> {
              WordGraphs.write(all, directory, BUFFER_MIB);
              return new WordGraphs(directory, files::keep);
            });
    return new Segment(ThreadLocalRandom.current().nextLong(), texts, words, graphs, ends, files);
  }

  private void addWords(LeafReader texts, IndexWriter writer) throws IOException {
    Tokenizer grams = new NGramTokenizer(Segment.GRAM, Segment.GRAM);
    Field value = new BinaryDocValuesField(Segment.VALUE, new BytesRef());
    // Lucene makes no segment of no documents.
    writer.addDocument(List.of(value));
    List<Field> document = List.of(new Field(Segment.TOKENS, grams, POSTINGS), value);
    TermsEnum words = Terms.getTerms(texts, Segment.TOKENS).iterator();
    for (BytesRef word; (word = words.next()) != null; ) {
      segmentFactory.checkWanted().run();
      grams.setReader(new StringReader(word.utf8ToString() + Segment.WORD_END));
      value.setBytesValue(word);
      writer.addDocument(document);
    }
  }

  private LeafReader index(Part part, Filling filling) throws IOException {
    return files.fill(part, directory -> index(filling, directory));
  }

  private LeafReader index(Filling filling, Directory directory) throws IOException {
    // This policy merges only neighbours, and so keeps the documents in order.
    LogDocMergePolicy merges = new LogDocMergePolicy();
    merges.setMergeFactor(128);
    merges.setNoCFSRatio(0);
    IndexWriterConfig config =
        new IndexWriterConfig(Words.SPLITTER)
            .setMergePolicy(merges)
            .setMergeScheduler(new SerialMergeScheduler())
            .setRAMBufferSizeMB((double) BUFFER_MIB)
            .setUseCompoundFile(false)
            .setCommitOnClose(false);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      filling.addTo(writer);
      writer.forceMerge(1);
      writer.commit();
    }
    return files.openIndex(directory);
  }
}

package dev.hindsight.text.index;

import dev.hindsight.text.Clause;
import dev.hindsight.text.EditDistance;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.OfflineSorter;
import org.apache.lucene.util.fst.FST;
import org.apache.lucene.util.fst.FSTCompiler;
import org.apache.lucene.util.fst.NoOutputs;
import org.apache.lucene.util.fst.OffHeapFSTStore;

/**
 * A segment's words as two acyclic automata, forward and backward, for finding those near a
 * misspelt one. Nearly every start of two or three characters exists, so a walk that may spend all
 * its edits there goes everywhere. But a word that spends them there has its end right. So the
 * forward walk saves one edit for later, and the backward walk begins with none (Mihov and Schulz's
 * method).
 */
final class WordGraphs {
  private static final String FORWARD = "forward";
  private static final String BACKWARD = "backward";
  private static final String OUTLINE = ".outline";
  private static final String REVERSED = "reversed";
  private static final int STEPS_BETWEEN_PAUSES = 64;

  /** Both, or none if there are no words. */
  private final List<FST<Object>> graphs = new ArrayList<>();

  /** Opens those in a directory. The caller closes the files that it is given. */
  WordGraphs(Directory directory, Consumer<Closeable> opened) throws IOException {
    List<String> files = List.of(directory.listAll());
    for (String name : List.of(FORWARD, BACKWARD)) {
      if (files.contains(name + OUTLINE)) {
        FST.FSTMetadata<Object> metadata;
        try (IndexInput in = directory.openInput(name + OUTLINE, IOContext.READONCE)) {
          metadata = FST.readMetadata(in, NoOutputs.getSingleton());
        }
        IndexInput in = directory.openInput(name, IOContext.DEFAULT);
        opened.accept(in);
        graphs.add(FST.fromFSTReader(metadata, new OffHeapFSTStore(in, 0, metadata)));
      }
    }
  }

  static void write(Terms words, Directory directory, long bufferMib) throws IOException {
    write(FORWARD, words.iterator(), directory, bufferMib);
    OfflineSorter sorter =
        new OfflineSorter(
            directory,
            "words",
            OfflineSorter.DEFAULT_COMPARATOR,
            OfflineSorter.BufferSize.megabytes(bufferMib),
            OfflineSorter.MAX_TEMPFILES,
            -1,
            null,
            0);
    String sorted = sorter.sort(writeReversed(words.iterator(), directory));
    try (var reversed =
        new OfflineSorter.ByteSequencesReader(directory.openChecksumInput(sorted), sorted)) {
      write(BACKWARD, reversed, directory, bufferMib);
    }
    IOUtils.deleteFiles(directory, List.of(REVERSED, sorted));
  }

  private static String writeReversed(BytesRefIterator words, Directory directory)
      throws IOException {
    IndexOutput file = directory.createOutput(REVERSED, IOContext.DEFAULT);
    try (var out = new OfflineSorter.ByteSequencesWriter(file)) {
      for (BytesRef word; (word = words.next()) != null; ) {
        out.write(new BytesRef(reversed(word.utf8ToString())));
      }
      CodecUtil.writeFooter(file);
    }
    return REVERSED;
  }

  private static String reversed(String word) {
    return new StringBuilder(word).reverse().toString();
  }

  private static void write(
      String name, BytesRefIterator words, Directory directory, long bufferMib) throws IOException {
    NoOutputs outputs = NoOutputs.getSingleton();
    FST.FSTMetadata<Object> metadata;
    try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
      FSTCompiler<Object> compiler =
          new FSTCompiler.Builder<>(FST.INPUT_TYPE.BYTE4, outputs)
              .suffixRAMLimitMB((double) bufferMib)
              .dataOutput(out)
              .build();
      IntsRefBuilder characters = new IntsRefBuilder();
      for (BytesRef word; (word = words.next()) != null; ) {
        characters.copyUTF8Bytes(word);
        compiler.add(characters.get(), outputs.getNoOutput());
      }
      metadata = compiler.compile();
    }
    if (metadata != null) {
      try (IndexOutput out = directory.createOutput(name + OUTLINE, IOContext.DEFAULT)) {
        metadata.save(out);
      }
    }
  }

  /** The words that are near enough, in order, each with its edits. */
  Map<BytesRef, Integer> near(Clause.Fuzzy fuzzy, SearchBudget searchBudget) throws IOException {
    Map<BytesRef, Integer> found = new TreeMap<>();
    if (!graphs.isEmpty()) {
      int most = fuzzy.mostEdits();
      int sure = Math.max(0, fuzzy.word().codePointCount(0, fuzzy.word().length()) - most);
      new Walk(graphs.getFirst(), fuzzy.word(), most, searchBudget)
          .withAtFirst(most - 1, sure - sure / 2)
          .forEach((word, edits) -> found.put(new BytesRef(word), edits));
      new Walk(graphs.getLast(), reversed(fuzzy.word()), most, searchBudget)
          .withAtFirst(0, sure / 2)
          .forEach((word, edits) -> found.put(new BytesRef(reversed(word)), edits));
    }
    return found;
  }

  private static final class Walk {
    private final FST<Object> graph;
    private final FST.BytesReader in;
    private final int mostEdits;
    private final SearchBudget searchBudget;
    private final EditDistance distance;
    private final int[][] inReach;
    private final Map<String, Integer> found = new HashMap<>();

    /** By depth, the arc that has led there. */
    private final List<FST.Arc<Object>> path;

    private int earlyEdits;
    private int earlyCharacters;
    private int steps;

    Walk(FST<Object> graph, String word, int mostEdits, SearchBudget searchBudget) {
      this.graph = graph;
      this.mostEdits = mostEdits;
      this.searchBudget = searchBudget;
      in = graph.getBytesReader();
      distance = new EditDistance(word, mostEdits);
      inReach = distance.inReach();
      path = Stream.generate(FST.Arc<Object>::new).limit(inReach.length + 1L).toList();
      graph.getFirstArc(path.getFirst());
    }

    /** Finds the words that need no more than so many edits for their first so many characters. */
    Map<String, Integer> withAtFirst(int edits, int characters) throws IOException {
      earlyEdits = edits;
      earlyCharacters = characters;
      leave(0, 0);
      return found;
    }

    private void leave(int depth, int spent) throws IOException {
      FST.Arc<Object> arrival = path.get(depth);
      FST.Arc<Object> arc = path.get(depth + 1);
      int allowed = depth < earlyCharacters ? earlyEdits : mostEdits;
      if (spent >= allowed) {
        for (int character : inReach[depth]) {
          if (distance.extend(depth, character) <= allowed
              && graph.findTargetArc(character, arrival, arc, in) != null) {
            enter(depth + 1, spent);
          }
        }
        return;
      }
      for (graph.readFirstRealTargetArc(arrival.target(), arc, in);
          ;
          graph.readNextRealArc(arc, in)) {
        int edits = distance.extend(depth, arc.label());
        if (edits <= allowed) {
          enter(depth + 1, edits);
        }
        if (arc.isLast()) {
          return;
        }
      }
    }

    private void enter(int depth, int spent) throws IOException {
      if (++steps % STEPS_BETWEEN_PAUSES == 0) {
        searchBudget.pause();
      }
      if (path.get(depth).isFinal() && distance.at(depth) <= mostEdits) {
        StringBuilder word = new StringBuilder();
        path.subList(1, depth + 1).forEach(arc -> word.appendCodePoint(arc.label()));
        found.put(word.toString(), distance.at(depth));
      }
      if (FST.targetHasArcs(path.get(depth))) {
        leave(depth, spent);
      }
    }
  }
}

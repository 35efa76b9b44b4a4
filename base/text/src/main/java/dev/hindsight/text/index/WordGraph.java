package dev.hindsight.text.index;

import dev.hindsight.text.Clause;
import dev.hindsight.text.EditDistance;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.fst.FST;
import org.apache.lucene.util.fst.FSTCompiler;
import org.apache.lucene.util.fst.NoOutputs;
import org.apache.lucene.util.fst.OffHeapFSTStore;
import org.jspecify.annotations.Nullable;

/**
 * A segment's words as an acyclic automaton, for finding those near a misspelt one. Lucene's own
 * dictionary reads a block of some 30 words wherever a search passes, and two edits pass
 * everywhere.
 */
final class WordGraph {
  private static final String FILE = "words.graph";
  private static final int STEPS_BETWEEN_PAUSES = 64;

  /** Hears of a word. */
  interface Finding {
    void found(BytesRef word, int edits) throws IOException;
  }

  /** Null if there are no words. */
  private final @Nullable FST<Object> graph;

  private final long bytes;

  private WordGraph(@Nullable FST<Object> graph, long bytes) {
    this.graph = graph;
    this.bytes = bytes;
  }

  /** The caller closes the file that it is given. */
  static WordGraph write(
      TermsEnum words, Directory directory, long bufferMib, Consumer<Closeable> opened)
      throws IOException {
    NoOutputs outputs = NoOutputs.getSingleton();
    FST.FSTMetadata<Object> metadata;
    try (IndexOutput out = directory.createOutput(FILE, IOContext.DEFAULT)) {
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
    if (metadata == null) {
      return new WordGraph(null, 0);
    }
    IndexInput in = directory.openInput(FILE, IOContext.DEFAULT);
    opened.accept(in);
    return new WordGraph(
        FST.fromFSTReader(metadata, new OffHeapFSTStore(in, 0, metadata)), in.length());
  }

  long bytes() {
    return bytes;
  }

  void findNear(Clause.Fuzzy fuzzy, Effort effort, Finding finding) throws IOException {
    if (graph != null) {
      new Walk(graph, fuzzy, effort, finding).leave(0);
    }
  }

  private static final class Walk {
    private final FST<Object> graph;
    private final FST.BytesReader in;
    private final int mostEdits;
    private final Effort effort;
    private final Finding finding;
    private final EditDistance distance;
    private final int[][] inReach;

    /** By depth, the arc that has led there. */
    private final List<FST.Arc<Object>> path;

    private int steps;

    Walk(FST<Object> graph, Clause.Fuzzy fuzzy, Effort effort, Finding finding) {
      this.graph = graph;
      this.effort = effort;
      this.finding = finding;
      in = graph.getBytesReader();
      mostEdits = fuzzy.mostEdits();
      distance = new EditDistance(fuzzy.word(), mostEdits);
      inReach = distance.inReach();
      path = Stream.generate(FST.Arc<Object>::new).limit(inReach.length + 1L).toList();
      graph.getFirstArc(path.getFirst());
    }

    void leave(int depth) throws IOException {
      FST.Arc<Object> arrival = path.get(depth);
      FST.Arc<Object> arc = path.get(depth + 1);
      if (!distance.hasEditLeft(depth)) {
        for (int character : inReach[depth]) {
          if (distance.extend(depth, character)
              && graph.findTargetArc(character, arrival, arc, in) != null) {
            enter(depth + 1);
          }
        }
        return;
      }
      for (graph.readFirstRealTargetArc(arrival.target(), arc, in);
          ;
          graph.readNextRealArc(arc, in)) {
        if (distance.extend(depth, arc.label())) {
          enter(depth + 1);
        }
        if (arc.isLast()) {
          return;
        }
      }
    }

    private void enter(int depth) throws IOException {
      if (++steps % STEPS_BETWEEN_PAUSES == 0) {
        effort.pause();
      }
      if (path.get(depth).isFinal() && distance.at(depth) <= mostEdits) {
        StringBuilder word = new StringBuilder();
        path.subList(1, depth + 1).forEach(arc -> word.appendCodePoint(arc.label()));
        finding.found(new BytesRef(word), distance.at(depth));
      }
      if (FST.targetHasArcs(path.get(depth))) {
        leave(depth);
      }
    }
  }
}

package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.storage.Tables.Ints;
import java.io.IOException;

/**
 * For each graph of a segment, the blocks of forward rows in which it occurs. So a large graph
 * costs about a byte for each block, and a small one a few bytes for each row. The columns are each
 * graph's first entry, and the entries.
 */
final class GraphIndex {
  static final int BLOCK_ROWS = 128;

  private final Column starts;
  final Column blocks;

  GraphIndex(SegmentBytes file, Decoder metadata) {
    starts = new Column(file, metadata);
    blocks = new Column(file, metadata);
  }

  /**
   * Where the ascending blocks of a graph start, by its number, and those of the one before end.
   */
  int start(int graph) {
    return starts.get(graph);
  }

  /** Takes the graph of each forward row, in order. */
  static final class Writer {
    private final int graphs;

    /** By graph, where its room starts, and how much of that is used. */
    private final Ints places;

    private final Ints blocks;
    private int row;
    private int lastGraph;

    Writer(SegmentGraphs outline, Tables tables) {
      graphs = outline.size();
      places = tables.ints(2 * graphs);
      int blockCount = Math.toIntExact(Math.ceilDiv(outline.rowCount(), BLOCK_ROWS));
      int room = 0;
      for (int graph = 0; graph < graphs; graph++) {
        places.set(2 * graph, room);
        room += Math.min(blockCount, outline.rows[graph]);
      }
      blocks = tables.ints(room);
    }

    void add(int graph) {
      if (graph != lastGraph || row % BLOCK_ROWS == 0) {
        lastGraph = graph;
        int used = places.get(2 * graph + 1);
        int end = places.get(2 * graph) + used;
        if (used == 0 || blocks.get(end - 1) != row / BLOCK_ROWS) {
          blocks.set(end, row / BLOCK_ROWS);
          places.set(2 * graph + 1, used + 1);
        }
      }
      row++;
    }

    void finish(StoredFile.Output output, Encoder metadata) throws IOException {
      Column.Writer starts = new Column.Writer(output);
      Column.Writer entries = new Column.Writer(output);
      for (int graph = 0; graph < graphs; graph++) {
        starts.add(entries.size());
        for (int entry = 0; entry < places.get(2 * graph + 1); entry++) {
          entries.add(blocks.get(places.get(2 * graph) + entry));
        }
      }
      starts.add(entries.size());
      starts.finish(metadata);
      entries.finish(metadata);
    }
  }
}

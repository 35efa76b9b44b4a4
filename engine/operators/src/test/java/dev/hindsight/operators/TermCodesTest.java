package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.storage.ShardStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run on a large shard begins without the codes of terms, and takes them up in mid-page. */
class TermCodesTest extends OnSmallShard {
  private static final int TERMS = InterningRun.MOST_CACHED_CODES + 1_000;
  private static final int STEP = 50;

  @Test
  void rowsKeepTheirTermsWhetherTheyAreFewOrMany(@TempDir Path folder) {
    try (ShardStore store = ShardStore.open(folder)) {
      Term other = Term.iri("urn:other");
      List<Quad> quads =
          IntStream.range(0, TERMS / 2)
              .mapToObj(at -> new Quad(numbered(2 * at), other, numbered(2 * at + 1), other))
              .toList();
      store.apply(1, ShardChange.of(List.of(), List.of(), quads));
      store.flush();
      try (ShardView large = store.view(1)) {
        // The later runs meet codes that the earlier have noted.
        for (int rows : new int[] {STEP, 60 * STEP, STEP, 60 * STEP}) {
          travel(large, rows);
        }
      }
    }
  }

  private void travel(ShardView large, int rows) {
    Random random = new Random(1);
    // Every other term is one that the shard lacks, and many recur.
    List<Term> terms =
        Stream.generate(() -> numbered(TERMS - 2_500 + random.nextInt(5_000))).limit(rows).toList();
    TestRun sender = new TestRun(large, STEP, Long.MAX_VALUE);
    int[][] sent = {terms.stream().mapToInt(sender::intern).toArray()};
    ColumnWriter writer = new ColumnWriter(sender, 0, 1);
    for (int from = 0; from < rows; ) {
      from = writer.add(sent, from, from + STEP, Long.MAX_VALUE);
    }
    TestRun receiver = new TestRun(large, STEP, Long.MAX_VALUE);
    int[][] received = new int[1][rows];

    new ColumnReader(new Decoder(writer.after(new Encoder())), rows, 1)
        .read(receiver, 0, received, 0);

    assertArrayEquals(terms.stream().mapToInt(receiver::intern).toArray(), received[0]);
    for (TestRun run : List.of(sender, receiver)) {
      assertEquals(rows < InterningRun.MIN_TERMS_FOR_CODES, run.codes().equals(TermCodes.NONE));
    }
  }

  private static Term numbered(int number) {
    return Term.iri("urn:n" + number);
  }
}

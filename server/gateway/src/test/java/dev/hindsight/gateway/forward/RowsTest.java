package dev.hindsight.gateway.forward;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.ResultSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowsTest {
  private final MemoryAccount.Holding memory = new MemoryAccount(1 << 30).open();

  private static final class Seen implements ResultSink {
    final List<Object> all = new ArrayList<>();

    @Override
    public void plan(String id, PlanSource source) {
      all.add(id + source);
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      for (int row = 0; row < count; row++) {
        int at = row;
        all.add(
            Stream.of(columns)
                .map(column -> column[at] == Terms.UNBOUND ? "unbound" : terms.term(column[at]))
                .toList());
      }
    }

    @Override
    public boolean reset() {
      return false;
    }
  }

  @Test
  void anyBatchesArriveAsTheyWere() {
    Random random = new Random(1);
    for (int run = 0; run < 200; run++) {
      RowWriter writer = new RowWriter(new Encoder(), memory);
      Seen sent = new Seen();
      sent.plan("p", PlanSource.LEARNED);
      writer.plan("p", PlanSource.LEARNED);
      int width = random.nextInt(4);
      for (int batch = random.nextInt(4); batch > 0; batch--) {
        TermTable terms = new TermTable();
        int count = random.nextInt(1 << random.nextInt(12));
        int kinds = 1 << random.nextInt(14);
        int[][] columns = new int[width][count + 1];
        for (int[] column : columns) {
          for (int row = 0; row < count; row++) {
            int kind = random.nextInt(kinds);
            String text = "é".repeat(kind % 40) + Integer.toBinaryString(kind / 40);
            column[row] =
                kind % 9 == 1
                    ? 0
                    : terms.intern(kind % 3 == 0 ? Term.iri(text) : Term.string(text));
          }
        }
        sent.rows(columns, count, terms);
        writer.rows(columns, count, terms);
      }
      Seen received = new Seen();
      RowReader.read(new Decoder(writer.after(new Encoder())), received, memory);
      assertEquals(sent.all, received.all);
    }
  }

  @Test
  void rowsAreChargedWhereTheyArePackedAndWhereTheyAreRead() {
    TermTable terms = new TermTable();
    int[][] columns = {{terms.intern(Term.string("x".repeat(1 << 20)))}};
    RowWriter writer = new RowWriter(new Encoder(), memory);
    writer.rows(columns, 1, terms);
    assertTrue(memory.bytes() > 1 << 20);

    memory.close();
    RowReader.read(new Decoder(writer.after(new Encoder())), new Seen(), memory);
    assertTrue(memory.bytes() > 1 << 20);
  }

  @Test
  void anAnswerThatPacksWellIsStillBoundedByItsFullSize() {
    TermTable terms = new TermTable();
    String start = "x".repeat(RowWriter.MAX_BYTES / 50);
    int[] ids = IntStream.range(0, 60).map(at -> terms.intern(Term.string(start + at))).toArray();
    assertThrows(
        RowWriter.TooLong.class,
        () -> new RowWriter(new Encoder(), memory).rows(new int[][] {ids}, ids.length, terms));
  }
}

package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonSolutionsTest {
  private static final List<String> VARIABLES = List.of("a", "b", "c");

  /** With a special character at any place of a word, or none. */
  private static String text(Random random) {
    return "x".repeat(random.nextInt(18))
        + List.of("", "", "\"", "\\", "\n", "\u00E9").get(random.nextInt(6))
        + "y".repeat(random.nextInt(10));
  }

  private static String cell(String variable, Term term) {
    return "\"%s\":{\"type\":\"literal\",%s\"value\":\"%s\"}"
        .formatted(
            variable,
            term.language().isEmpty() ? "" : "\"xml:lang\":\"en\",",
            term.text().replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n"));
  }

  @Test
  void repeatedCellsStayRightWhenIdsAreReusedAndPartsAreSent() {
    Random random = new Random(1);
    SolutionWriter writer = JsonSolutions.of(VARIABLES);
    Output out = new Output();
    for (int batch = 0; batch < 200; batch++) {
      TermTable terms = new TermTable();
      for (int left = 1 + random.nextInt(300); left > 0; left--) {
        terms.intern(
            random.nextBoolean() ? Term.string(text(random)) : Term.language(text(random), "en"));
      }
      out.forgetIds();
      for (int row = 0; row < 100; row++) {
        if (random.nextInt(500) == 0) {
          out.clear();
        }
        int[][] columns = new int[VARIABLES.size()][1];
        List<String> cells = new ArrayList<>();
        for (int column = 0; column < columns.length; column++) {
          columns[column][0] = random.nextInt(terms.size() + 1);
          if (columns[column][0] != Terms.UNBOUND) {
            cells.add(cell(VARIABLES.get(column), terms.term(columns[column][0])));
          }
        }
        int start = out.length();

        writer.row(out, columns, 0, terms, new Slice(), false);

        assertEquals(
            ",\n{" + String.join(",", cells) + "}",
            new String(out.bytes(), start, out.length() - start, UTF_8));
      }
    }
  }
}

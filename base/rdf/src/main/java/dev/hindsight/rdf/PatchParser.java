package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Term;
import dev.hindsight.rdf.LineParser.BadLine;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.tokens.Token;
import org.apache.jena.riot.tokens.TokenType;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/**
 * Parses RDF Patch text, which has a row on each line. Quads go through {@link LineParser}, and all
 * else through Jena's tokenizer. Why not Jena's own reader is in journal/patches.md.
 */
final class PatchParser {
  private static final int MOST_TOKENS = 5;

  static {
    JenaSystem.init();
  }

  private final Patch patch;
  private final LineParser quads;
  private boolean deleting;

  PatchParser(Document document, Patch patch) {
    this.patch = patch;
    quads =
        new LineParser(
            document,
            "",
            (subject, predicate, object, graph) ->
                patch.add(deleting, subject, predicate, object, graph));
  }

  /** As {@link LineParser#parse}. */
  int parse(byte[] bytes, int start) throws BadLine {
    patch.beginLine();
    int at = LineParser.afterByteOrderMark(bytes, start);
    while (bytes[at] == ' ' || bytes[at] == '\t') {
      at++;
    }
    int end = LineParser.endOfLine(bytes, at);
    if ((bytes[at] == 'A' || bytes[at] == 'D') && " \t<".indexOf(bytes[at + 1]) >= 0) {
      deleting = bytes[at] == 'D';
      // Parsing overwrites the line.
      patch.checksum.add(bytes, at, end);
      return quads.parse(bytes, at + 1);
    }
    if (end > at && bytes[at] != '#') {
      control(tokens(bytes, at, end), at);
    }
    return end;
  }

  private void control(List<Token> row, int offset) throws BadLine {
    String code = !row.isEmpty() && row.getFirst().isWord() ? row.getFirst().getImage() : "";
    // rdflib writes "H prev" with no dot.
    if (code.equals("H") && row.size() == 3 && !row.getLast().hasType(TokenType.DOT)) {
      row.add(new Token(0, 0).setType(TokenType.DOT));
    }
    int terms = row.size() - 2;
    boolean counted =
        switch (code) {
          case "TX", "TB", "TC", "TA", "Z" -> terms == 0;
          case "H" -> terms == 2;
          case "PA" -> terms == 2 || terms == 3;
          case "PD" -> terms == 1 || terms == 2;
          default ->
              throw new BadLine(
                  offset, "expected a row of a patch: A or D and a quad, TX, TC, TA, H, PA or PD");
        };
    if (!counted || !row.getLast().hasType(TokenType.DOT)) {
      throw new BadLine(
          offset, "the " + code + " row has too few or too many terms, or lacks its '.'");
    }
    boolean begins = code.equals("TX") || code.equals("TB");
    if (code.startsWith("T") && begins == patch.isInTransaction()) {
      throw new BadLine(
          offset, code + (begins ? " is inside another transaction" : " ends no transaction"));
    }
    if (begins) {
      patch.begin();
    } else if (code.startsWith("T")) {
      patch.end(code.equals("TC"));
    } else if (code.equals("H")) {
      patch.header(String.valueOf(row.get(1).getImage()), String.valueOf(row.get(2).getImage()));
    }
  }

  /** The number or boolean that is written there as in Turtle, or null. Jena writes them so. */
  static @Nullable Term bareLiteral(byte[] bytes, int start, int end) throws BadLine {
    List<Token> tokens = tokens(bytes, start, end);
    if (tokens.size() != 1) {
      return null;
    }
    Token only = tokens.getFirst();
    if (only.isWord() && List.of("true", "false").contains(only.getImage())) {
      return Term.bool(only.getImage().equals("true"));
    }
    return only.isNumber() && !only.hasType(TokenType.HEX) ? Nodes.term(only.asNode()) : null;
  }

  private static List<Token> tokens(byte[] bytes, int start, int end) throws BadLine {
    List<Token> tokens = new ArrayList<>();
    try {
      var tokenizer =
          TokenizerText.create()
              .fromString(new String(bytes, start, end - start, UTF_8))
              .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError())
              .build();
      while (tokens.size() <= MOST_TOKENS && tokenizer.hasNext()) {
        tokens.add(tokenizer.next());
      }
    } catch (RiotException bad) {
      throw new BadLine(start, String.valueOf(bad.getMessage()).replaceFirst("^\\[line.*?] *", ""));
    }
    return tokens;
  }
}

package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Writes an RDF Patch of one transaction. Methods block; for one thread. */
final class PatchFile implements AutoCloseable {
  private static final Pattern ESCAPED_IN_IRIS = Pattern.compile("[\\x00-\\x20<>\"{}|^`\\\\]");

  private final Path draft;
  private final Writer out;
  private long rows;

  PatchFile(Path draft) throws IOException {
    this.draft = draft;
    out = Files.newBufferedWriter(draft);
    out.write("TX .\n");
  }

  long rows() {
    return rows;
  }

  void row(boolean added, Quad quad) throws IOException {
    out.write(added ? "A " : "D ");
    for (Term term : List.of(quad.subject(), quad.predicate(), quad.object(), quad.graph())) {
      out.append(textOf(term)).append(' ');
    }
    out.write(".\n");
    rows++;
  }

  private static String textOf(Term term) {
    return switch (term.kind()) {
      case IRI -> bracketed(term.text());
      case BLANK -> bracketed("_:" + term.text());
      case STRING, LANGUAGE -> term.toString();
      default -> Term.string(term.text()) + "^^" + bracketed(requireNonNull(term.datatype()));
    };
  }

  private static String bracketed(String iri) {
    return "<"
        + ESCAPED_IN_IRIS
            .matcher(iri)
            .replaceAll(found -> "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)))
        + ">";
  }

  /** Ends it, and makes it durable under another name on the same disk. */
  void publish(Path file) throws IOException {
    out.write("TC .\n");
    out.close();
    Folders.create(requireNonNull(file.getParent()));
    DurableFiles.publish(draft, file);
  }

  @Override
  public void close() throws IOException {
    out.close();
    Files.deleteIfExists(draft);
  }
}

package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.ParsedQuery.TemplateTriple;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The graph that a template builds from solutions, with each triple once. */
public final class GraphAnswer extends Answer {
  /** Makes a triple of the three outputs. */
  public static final List<TemplateTriple> AS_SELECTED =
      List.of(new TemplateTriple(new Place.Output(0), new Place.Output(1), new Place.Output(2)));

  /** UTF-8 never uses this byte, so it keeps the terms of a triple apart. */
  private static final byte SEPARATOR = (byte) 0xFF;

  private static final int TRIPLES_PER_BREATH = 4096;

  private final TripleWriter writer;
  private final List<TemplateTriple> template;
  private final String blankPrefix = BlankLabels.freshPrefix();
  private final Slice subject = new Slice();
  private final Slice predicate = new Slice();
  private final Slice object = new Slice();
  private final Slice key = new Slice();
  private final @Nullable DistinctTriples distinct;

  /** New blank nodes have other labels in each answer, so the tag is then of the solutions. */
  private final boolean makesBlankNodes;

  private long solutions;
  private int tried;

  /** For triples that are known to come once each. */
  public GraphAnswer(Exchange exchange, Format format, List<TemplateTriple> template) {
    this(exchange, format, template, null);
  }

  /** With a folder for temporary files, it drops repeats. */
  public GraphAnswer(
      Exchange exchange, Format format, List<TemplateTriple> template, @Nullable Path scratch) {
    super(exchange, format);
    distinct =
        scratch == null ? null : new DistinctTriples(scratch, exchange.memory(), this::check);
    this.template = template;
    makesBlankNodes =
        template.stream()
            .anyMatch(
                it -> it.subject() instanceof Place.Fresh || it.object() instanceof Place.Fresh);
    writer = format.triples();
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    for (int row = 0; row < count; row++, solutions++) {
      terms.readAhead(columns, row, count);
      AnswerTag tag = tag();
      if (makesBlankNodes && tag != null) {
        tag.add(hashOf(columns, row, terms));
      }
      for (TemplateTriple triple : template) {
        if (++tried % TRIPLES_PER_BREATH == 0) {
          Fiber.maybeYield();
        }
        if (fill(subject, triple.subject(), columns, row, terms)
            && fill(predicate, triple.predicate(), columns, row, terms)
            && fill(object, triple.object(), columns, row, terms)
            && !subject.kind().isLiteral()
            && predicate.kind() == TermKind.IRI) {
          write();
        }
      }
    }
  }

  private long hashOf(int[][] columns, int row, Terms terms) {
    long hash = 0;
    for (TemplateTriple triple : template) {
      for (Place place : List.of(triple.subject(), triple.predicate(), triple.object())) {
        long cell =
            place instanceof Place.Fresh(int number)
                ? number + 1
                : fill(key, place, columns, row, terms) ? key.hash() : 0;
        hash = AnswerTag.combine(hash, cell);
      }
    }
    return hash;
  }

  @Override
  void addWritten(AnswerTag to, Output out) {
    if (makesBlankNodes) {
      to.skipWritten(out);
    } else {
      to.addWritten(out);
    }
  }

  /** Adds a triple that no template made. */
  public void add(Term subjectTerm, Term predicateTerm, Term objectTerm) {
    subject.set(subjectTerm);
    predicate.set(predicateTerm);
    object.set(objectTerm);
    write();
  }

  private boolean fill(Slice into, Place place, int[][] columns, int row, Terms terms) {
    switch (place) {
      case Place.Fixed(Term term) -> into.set(term);
      case Place.Fresh(int number) -> into.set(Term.blank(blankPrefix + solutions + "_" + number));
      case Place.Output(int index) -> {
        if (columns[index][row] == Terms.UNBOUND) {
          return false;
        }
        terms.read(columns[index][row], into);
      }
    }
    return true;
  }

  private void write() {
    if (distinct == null || distinct.admit(joined())) {
      writeNow();
    }
  }

  private void writeNow() {
    Output out = output();
    writer.triple(out, subject, predicate, object, count() == 0);
    wrote(out);
  }

  private Slice joined() {
    byte[] joined = key.reserve(subject.length() + predicate.length() + object.length() + 3);
    append(joined, append(joined, append(joined, 0, subject), predicate), object);
    return key;
  }

  private void writeJoined(byte[] triple) {
    cut(triple, cut(triple, cut(triple, 0, subject), predicate), object);
    writeNow();
  }

  private static int cut(byte[] joined, int from, Slice into) {
    int end = from;
    while (joined[end] != SEPARATOR) {
      end++;
    }
    into.set(joined, from, end - from);
    return end + 1;
  }

  private static int append(byte[] joined, int at, Slice term) {
    System.arraycopy(term.array(), term.offset(), joined, at, term.length());
    joined[at + term.length()] = SEPARATOR;
    return at + term.length() + 1;
  }

  @Override
  public boolean reset() {
    boolean forgotten = super.reset();
    if (forgotten && distinct != null) {
      distinct.close();
    }
    return forgotten;
  }

  /** For dropping repeats on disk, or for the look-ups of a description. */
  @Override
  long roomBytes() {
    return 4 << 20;
  }

  @Override
  void release() {
    super.release();
    if (distinct != null) {
      distinct.close();
    }
  }

  @Override
  long termBytes() {
    return bytesOf(subject, predicate, object, key);
  }

  @Override
  void start(Output out) {
    writer.start(out);
  }

  @Override
  void end(Output out) {
    if (distinct != null) {
      distinct.finish(this::writeJoined);
    }
    writer.end(out);
  }
}

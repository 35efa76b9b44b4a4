package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.ParsedQuery.TemplateTriple;
import dev.hindsight.wire.Fiber;
import java.util.List;

/**
 * The graph that a template builds from solutions. Repeats are dropped among the last {@value
 * #REMEMBERED_BYTES} bytes of triples; one that gets past that is the same graph to any parser.
 */
public final class GraphAnswer extends Answer {
  /** Makes a triple of the three outputs. */
  public static final List<TemplateTriple> AS_SELECTED =
      List.of(new TemplateTriple(new Place.Output(0), new Place.Output(1), new Place.Output(2)));

  private static final int REMEMBERED_BYTES = 16 << 20;
  private static final int TRIPLES_PER_BREATH = 4096;

  private final TripleWriter writer;
  private final List<TemplateTriple> template;
  private final String blankPrefix = BlankLabels.freshPrefix();
  private final Slice subject = new Slice();
  private final Slice predicate = new Slice();
  private final Slice object = new Slice();
  private final Slice key = new Slice();
  private TermTable seen = new TermTable();
  private long solutions;
  private int tried;

  public GraphAnswer(Exchange exchange, Format format, List<TemplateTriple> template) {
    super(exchange, format);
    this.template = template;
    writer = format.triples();
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    for (int row = 0; row < count; row++, solutions++) {
      terms.readAhead(columns, row, count);
      for (TemplateTriple triple : template) {
        if (++tried % TRIPLES_PER_BREATH == 0) {
          Fiber.breathe();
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
    if (isNew()) {
      Output out = output();
      writer.triple(out, subject, predicate, object, count() == 0);
      wrote(out);
    }
  }

  private boolean isNew() {
    if (seen.bytesUsed() > REMEMBERED_BYTES) {
      seen = new TermTable();
    }
    byte[] joined = key.reserve(subject.length() + predicate.length() + object.length() + 3);
    append(joined, append(joined, append(joined, 0, subject), predicate), object);
    int before = seen.size();
    return seen.intern(joined, 0, key.length()) > before;
  }

  private static int append(byte[] joined, int at, Slice term) {
    System.arraycopy(term.array(), term.offset(), joined, at, term.length());
    // A byte that UTF-8 never uses keeps the terms apart.
    joined[at + term.length()] = (byte) 0xFF;
    return at + term.length() + 1;
  }

  @Override
  public boolean reset() {
    boolean forgotten = super.reset();
    if (forgotten) {
      seen = new TermTable();
    }
    return forgotten;
  }

  @Override
  void start(Output out) {
    writer.start(out);
  }

  @Override
  void end(Output out) {
    writer.end(out);
  }
}

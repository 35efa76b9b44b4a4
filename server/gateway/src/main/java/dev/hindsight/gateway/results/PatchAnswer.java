package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Response;
import dev.hindsight.rdf.EndMark;
import java.util.function.Predicate;

/** Writes, as RDF Patch text. */
public final class PatchAnswer extends Answer {
  /** The header that says in which history an answer's version lies. */
  public static final String ERA = "Hindsight-Era";

  /** The last version at which the cluster, as a standby, gave up all its idempotency keys. */
  public static final String KEYS_ENDED = "Hindsight-Keys-Ended";

  private static final byte[] BEGIN = Output.encode("TX .\n");
  private static final byte[] COMMIT = Output.encode("TC .\n");

  private final long through;
  private final long era;
  private final long keysEnded;
  private final String endMark;
  private Predicate<Slice[]> wanted = _ -> true;

  public PatchAnswer(Exchange exchange, long through, long era, long keysEnded) {
    super(exchange, "application/rdf-patch");
    this.through = through;
    this.era = era;
    this.keysEnded = keysEnded;
    endMark = exchange.parameters().flag("end-mark") ? EndMark.ofChanges(through) : "";
  }

  /** A line whose value is written as it stands. */
  public void header(String name, String value) {
    endLine(output().put('H').put(' ').put(name).put(' ').put(value).put(' '));
  }

  public void header(String name, Term value) {
    endLine(term(output().put('H').put(' ').put(name).put(' '), new Slice().set(value)));
  }

  public void beginWrite() {
    output().put(BEGIN);
  }

  /** Leaves out the quads that fail a test. */
  public void keepOnly(Predicate<Slice[]> test) {
    wanted = test;
  }

  public void quad(boolean added, Slice[] terms) {
    if (!wanted.test(terms)) {
      return;
    }
    Output out = output().put(added ? 'A' : 'D').put(' ');
    for (Slice term : terms) {
      term(out, term);
    }
    endLine(out);
  }

  public void endWrite() {
    wrote(output().put(COMMIT));
  }

  /** Of a label that is not in angle brackets, Jena drops the first two characters. */
  private static Output term(Output out, Slice term) {
    return (term.kind() == TermKind.BLANK
            ? LineTriples.term(out.put('<'), term).put('>')
            : LineTriples.term(out, term))
        .put(' ');
  }

  private void endLine(Output out) {
    wrote(out.put('.').put('\n'));
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    throw new UnsupportedOperationException("no query gives a patch");
  }

  /** An error has no version, since a client that went on from it would skip writes. */
  @Override
  Response response() {
    Response response = super.response().header("Hindsight-Version", through).header(ERA, era);
    return keysEnded == 0 ? response : response.header(KEYS_ENDED, keysEnded);
  }

  @Override
  long termBytes() {
    return 0;
  }

  @Override
  void start(Output out) {}

  @Override
  void end(Output out) {
    out.put(endMark);
  }
}

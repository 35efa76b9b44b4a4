package dev.hindsight.node.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.node.rehearsal.RehearsalData.Attribute;
import java.net.URLEncoder;
import java.util.SplittableRandom;

/** The requests of a rehearsal, in order: the loads, and then queries and writes without end. */
final class RehearsalQueries {
  private static final int RECURRING_SHAPES = 100;

  /** Far more often than in real traffic, or the parser and the optimizer would stay cold. */
  private static final int ONE_NEW_SHAPE_IN = 8;

  private static final int ONE_WRITE_IN = 20;

  /** What a gateway does until it has its serving copy must be warm too. */
  private static final int ONE_FROM_STORES_IN = 25;

  /** A request to post. */
  record Line(String target, String type, String body) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private long writes;

  static Line load(String store) {
    return new Line("/load?store=" + store, "application/n-triples", RehearsalData.of(store));
  }

  Line next() {
    if (random.nextInt(ONE_WRITE_IN) == 0) {
      return form("update", write(), "");
    }
    long shape =
        random.nextInt(ONE_NEW_SHAPE_IN) == 0
            ? random.nextLong()
            : random.nextInt(RECURRING_SHAPES);
    return form(
        "query",
        QueryDraft.write(shape, random),
        (random.nextInt(4) == 0 ? "" : "&cache=off")
            + (random.nextInt(ONE_FROM_STORES_IN) == 0 ? "&copies=off" : ""));
  }

  /** Every fourth write undoes an earlier one. */
  private String write() {
    boolean undoes = ++writes % 4 == 0;
    long number = undoes ? writes / 2 + 1 : writes;
    SplittableRandom own = new SplittableRandom(number);
    int link = own.nextInt(RehearsalData.LINKS);
    String thing = RehearsalData.thing(RehearsalData.subjectKind(link), 100_000 + number);
    return (undoes ? "DELETE" : "INSERT")
        + " DATA { GRAPH <urn:store:"
        + RehearsalData.STORES.get(link % RehearsalData.STORES.size())
        + "> {\n"
        + RehearsalData.triple(
            thing, "link" + link, RehearsalData.anyThing(RehearsalData.objectKind(link), own))
        + RehearsalData.triple(thing, Attribute.LABEL, Attribute.LABEL.anyValue(own))
        + "} }";
  }

  private static Line form(String field, String text, String more) {
    return new Line("/sparql", Exchange.FORM, field + "=" + URLEncoder.encode(text, UTF_8) + more);
  }
}

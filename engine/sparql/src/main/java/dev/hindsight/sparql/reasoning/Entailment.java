package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Budget;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.ParsedQuery.TemplateTriple;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What a read asks to have inferred.
 *
 * @param sameAs the graphs whose links say which terms are one thing
 */
public record Entailment(boolean reasoning, List<Term> sameAs) {
  public static final Entailment NONE = new Entailment(false, List.of());

  public boolean isNone() {
    return !reasoning && sameAs.isEmpty();
  }

  /**
   * A parsed query that is ready for a {@link Rewriting}.
   *
   * @param slots its slot for each of those that the parser gave
   */
  private record Prepared(ParsedQuery query, boolean merging, UnaryOperator<Integer> slots) {}

  /** A query that is ready for a {@link Rewriting}, whatever the schema and the links are. */
  public ParsedQuery parse(QueryText text) {
    return sameAs.isEmpty() ? Queries.parse(text) : prepare(text).query;
  }

  /** As {@link Queries#namesIn(QueryText)}, for the text's rewriting. */
  public Map<String, String> namesIn(QueryText text, Rewriting rewriting) {
    Prepared prepared = prepare(text);
    return Queries.namesIn(
        text,
        prepared.merging,
        rewriting.applyTo(prepared.query),
        slot -> rewriting.slotOf(prepared.slots.apply(slot)));
  }

  private Prepared prepare(QueryText text) {
    ParsedQuery parsed = Queries.parse(text);
    if (sameAs.isEmpty()) {
      return new Prepared(parsed, false, slot -> slot);
    }
    if (parsed.shape().root().parts().anyMatch(Algebra.Service.class::isInstance)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "sameAs cannot apply to a SERVICE, whose endpoint does not know the links");
    }
    boolean merging = mayListConstants(parsed);
    return withTemplateBound(merging ? Queries.parseForMerging(text) : parsed, merging);
  }

  /**
   * Whether a filter's list of constants may have become rows to look up, or a search's branches.
   */
  private static boolean mayListConstants(ParsedQuery parsed) {
    return parsed
        .shape()
        .root()
        .parts()
        .anyMatch(
            part ->
                part instanceof Algebra.Table
                    || part instanceof Algebra.PathSearch
                    || (part instanceof Algebra.Union
                        && part.parts().anyMatch(Entailment::searches))
                    || (part instanceof Algebra.Values values && values.rows().size() > 1));
  }

  private static boolean searches(Algebra part) {
    return part.expressions().stream()
        .anyMatch(
            it -> it instanceof Expression.Call call && call.function().equals(Search.MATCHES));
  }

  /** Has the shape bind a template's IRIs, so that they are merged as all its constants are. */
  private static Prepared withTemplateBound(ParsedQuery query, boolean merging) {
    Shape shape = query.shape();
    Map<Term, Place> bound = new LinkedHashMap<>();
    UnaryOperator<Place> asOutput =
        place ->
            place instanceof Place.Fixed(Term term) && term.kind() == TermKind.IRI
                ? bound.computeIfAbsent(
                    term, _ -> new Place.Output(shape.outputs().size() + bound.size()))
                : place;
    List<TemplateTriple> template =
        query.template().stream()
            .map(
                it ->
                    new TemplateTriple(
                        asOutput.apply(it.subject()),
                        asOutput.apply(it.predicate()),
                        asOutput.apply(it.object())))
            .toList();
    if (bound.isEmpty()) {
      return new Prepared(query, merging, slot -> slot);
    }
    Symbols symbols = new Symbols(shape.slots(), query.parameters(), Budget.UNLIMITED);
    List<Integer> slots = new ArrayList<>();
    List<Operand> row = new ArrayList<>();
    for (Term term : bound.keySet()) {
      slots.add(symbols.variable().slot());
      row.add(symbols.parameter(term));
    }
    UnaryOperator<List<Integer>> widened =
        some -> Stream.concat(some.stream(), slots.stream()).toList();
    List<Integer> outputs = widened.apply(shape.outputs());
    Algebra joined =
        new Algebra.Join(List.of(shape.root(), new Algebra.Values(slots, List.of(row))));
    Canonical canonical =
        Canonical.of(
            new Algebra.Project(joined, outputs),
            outputs,
            shape.readers().stream().map(widened).toList(),
            symbols.parameters());
    ParsedQuery own =
        new ParsedQuery(
            canonical.shape(),
            canonical.parameters(),
            query.form(),
            Stream.concat(query.variables().stream(), slots.stream().map(slot -> "." + slot))
                .toList(),
            template,
            query.described(),
            query.dataset());
    return new Prepared(own, merging, slot -> canonical.slots().getOrDefault((long) slot, -1));
  }

  public Encoder encode(Encoder out) {
    return out.bool(reasoning).list(sameAs, Encoder::term);
  }

  public static Entailment decode(Decoder in) {
    return new Entailment(in.bool(), in.list(Decoder::term));
  }
}

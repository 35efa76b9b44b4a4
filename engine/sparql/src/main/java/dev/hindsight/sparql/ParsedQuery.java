package dev.hindsight.sparql;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Term;
import java.util.List;

/**
 * A query, split into its shape and what is its own. Nothing in it may be changed.
 *
 * @param parameters the value of each of the shape's parameters
 * @param variables the name of each of the shape's outputs, without the question mark
 * @param template what CONSTRUCT builds from each solution
 * @param described the IRIs that DESCRIBE names; it also describes every value of every output
 * @param dataset from FROM and FROM NAMED; {@link Dataset#EVERYTHING} if there is neither
 */
public record ParsedQuery(
    Shape shape,
    Term[] parameters,
    Form form,
    List<String> variables,
    List<TemplateTriple> template,
    List<Term> described,
    Dataset dataset) {
  /** This query with an equivalent shape, whose outputs are in the same order. */
  public ParsedQuery with(Shape other, Term[] itsParameters) {
    return new ParsedQuery(other, itsParameters, form, variables, template, described, dataset);
  }

  /** The query forms. */
  public enum Form {
    SELECT,
    ASK,
    CONSTRUCT,
    DESCRIBE
  }

  /** One triple of a CONSTRUCT template. */
  public record TemplateTriple(Place subject, Place predicate, Place object) {}

  /** A position in a template. */
  public sealed interface Place {
    /** One term for every solution. */
    record Fixed(Term term) implements Place {}

    /** The solution's value, by its index among the shape's outputs. It may be unbound. */
    record Output(int index) implements Place {}

    /** A blank node that is new for each solution. Numbers are dense from 0. */
    record Fresh(int number) implements Place {}
  }
}

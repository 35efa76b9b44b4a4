package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Property;
import java.util.List;
import java.util.stream.Stream;

/**
 * A SELECT query with parameters. Variables and constants alike are numbered slots of a row. The
 * parts are joined in the order of the components.
 *
 * @param form a word for its outline, such as star or cycle
 * @param slots the name of each slot
 * @param parameters how constants fill their slots, in the order in which they are drawn
 * @param values a variable and then the parameters that VALUES lists for it, or empty
 * @param union the branches of a UNION, or empty
 * @param absent the group of a NOT EXISTS, or empty
 */
public record Shape(
    String name,
    String form,
    List<String> slots,
    List<Parameter> parameters,
    int[] values,
    List<Triple> core,
    List<Filter> filters,
    List<List<Triple>> union,
    List<Triple> absent,
    List<List<Triple>> optionals,
    Output output) {

  /**
   * A triple pattern, or with a repeat a property path.
   *
   * @param stores those that hold the triples that it was written for, a bit each
   */
  public record Triple(int subject, Property property, int object, Repeat repeat, long stores) {}

  /** How often a predicate is followed. */
  public enum Repeat {
    ONCE(""),
    ZERO_OR_MORE("*"),
    ONE_OR_MORE("+");

    final String symbol;

    Repeat(String symbol) {
      this.symbol = symbol;
    }
  }

  /** Keeps a row if a quantity that the core binds is below a parameter, or else if it is not. */
  public record Filter(int variable, boolean below, int parameter) {}

  /**
   * What is selected.
   *
   * @param counted if not -1, the first column counts this variable's distinct values for each
   *     group of the other columns
   * @param limit if not 0, rows are ordered by the first {@code sortKeys} columns, the first one
   *     descending. The other columns follow from those, so the order is total.
   */
  public record Output(int[] columns, boolean distinct, int counted, int sortKeys, int limit) {
    public boolean ordered() {
      return limit > 0;
    }
  }

  /** Every pattern, in whichever part. */
  public List<Triple> triples() {
    return Stream.of(List.of(core, absent), union, optionals)
        .flatMap(List::stream)
        .flatMap(List::stream)
        .toList();
  }

  /** The links whose predicates its core reads. */
  public List<Link> links() {
    return core.stream().flatMap(triple -> triple.property().links().stream()).toList();
  }

  /** The stores that its patterns read, a bit each. */
  public long stores() {
    return triples().stream().mapToLong(Triple::stores).reduce(0, (left, right) -> left | right);
  }

  /** Whether a slot's filters, with a row's constants, keep a term. */
  boolean passes(long[] row, int slot, long term) {
    for (Filter filter : filters) {
      if (filter.variable() == slot && (term < row[filter.parameter()]) != filter.below()) {
        return false;
      }
    }
    return true;
  }

  public Shape named(String newName) {
    return new Shape(
        newName, form, slots, parameters, values, core, filters, union, absent, optionals, output);
  }
}

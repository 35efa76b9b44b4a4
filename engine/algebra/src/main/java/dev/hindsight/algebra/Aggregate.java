package dev.hindsight.algebra;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * One aggregate of a group, bound to a slot.
 *
 * @param arguments one expression; for {@code COUNT(*)} none; for {@code COUNT(DISTINCT *)} the
 *     variables in scope
 * @param star whether the argument is {@code *}, so that unbound values count too
 */
public record Aggregate(
    int slot,
    Kind kind,
    boolean distinct,
    boolean star,
    List<Expression> arguments,
    String separator) {
  /** This function of other arguments, into another slot. */
  public Aggregate with(int otherSlot, List<Expression> otherArguments) {
    return new Aggregate(otherSlot, kind, distinct, star, otherArguments, separator);
  }

  /** A plain count of a variable that every row binds is {@code COUNT(*)}, which reads none. */
  public Aggregate onRowsThatBind(IntPredicate isAlwaysBound) {
    return kind == Kind.COUNT
            && !distinct
            && !star
            && arguments.getFirst() instanceof Operand.Variable(int counted)
            && isAlwaysBound.test(counted)
        ? new Aggregate(slot, kind, false, true, List.of(), separator)
        : this;
  }

  /** The set functions of SPARQL 1.1, and then Jena's. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    AVG,
    SAMPLE,
    GROUP_CONCAT,
    STDEV_SAMP,
    STDEV_POP,
    VAR_SAMP,
    VAR_POP,
    MEDIAN,
    MODE,

    /** For plans alone: a sum that has not been rounded yet. It needs cluster level 3. */
    PARTIAL_SUM,

    /** For plans alone: the sum of such sums. */
    SUM_OF_PARTS
  }

  /** Whether it can take a value many times as quickly as once, and in any order. */
  public boolean takesCounts() {
    return ignoresRepeats() || kind == Kind.COUNT || adds();
  }

  /** Whether it is a sum or a mean. */
  public boolean adds() {
    return kind == Kind.SUM
        || kind == Kind.AVG
        || kind == Kind.PARTIAL_SUM
        || kind == Kind.SUM_OF_PARTS;
  }

  /** Whether a value that comes again leaves the result as it is. */
  public boolean ignoresRepeats() {
    return distinct || kind == Kind.MIN || kind == Kind.MAX || kind == Kind.SAMPLE;
  }
}

package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Patterns for the stored triples, with each term taken for the least of its group. They may give a
 * triple more than once.
 *
 * <pre>
 * ?s :p ?o     =>     union
 *                       filter ?s is no alias { ?s :p ?o }
 *                       ?alias :p ?o . values (?alias ?s) { the aliases }
 * </pre>
 *
 * <p>Each branch is a plain join, which a plan can enter from either end. A place where the catalog
 * shows that no alias stands is left as it is.
 */
record MergedTriples(Identity identity, StoredData data, Symbols symbols) {
  /**
   * One way to fill a place: what the stored pattern has there, and what ties that to the place.
   */
  private record Way(Operand stored, List<Algebra> joined, List<Expression> conditions) {
    int size() {
      return joined.size() + conditions.size();
    }

    static List<Way> only(Operand stored) {
      return List.of(new Way(stored, List.of(), List.of()));
    }
  }

  /** The predicates under which a property's triples may be stored. */
  private List<Term> spellings(Term property) {
    return identity.groupOf(property).stream()
        .filter(term -> term.kind() == TermKind.IRI && data.mayHave(term))
        .toList();
  }

  boolean mayHave(Term property) {
    return !spellings(property).isEmpty();
  }

  boolean mayHaveLiteralObject(Term property) {
    return spellings(property).stream().anyMatch(data::mayHaveLiteralObject);
  }

  /** The branches of a union. */
  List<Algebra> of(Operand subject, Term property, Operand object) {
    List<Algebra> branches = new ArrayList<>();
    for (Term predicate : spellings(property)) {
      branches.addAll(
          combined(
              ways(subject, data.mayHaveAliasSubject(predicate)),
              Way.only(new Operand.Constant(predicate)),
              ways(object, data.mayHaveAliasObject(predicate))));
    }
    return branches;
  }

  /**
   * Whether more than {@code most} of some properties have triples, and aliases would multiply the
   * branches of theirs.
   */
  boolean multiplies(List<Term> properties, int most) {
    if (identity.isEmpty()) {
      return false;
    }
    List<Term> predicates = spellings(properties);
    return predicates.size() > most
        && predicates.stream()
            .anyMatch(it -> data.mayHaveAliasSubject(it) || data.mayHaveAliasObject(it));
  }

  private List<Term> spellings(List<Term> properties) {
    return properties.stream().flatMap(property -> spellings(property).stream()).toList();
  }

  /** The triples of several properties, in as few branches as those of one. */
  List<Algebra> ofAny(Operand subject, List<Term> properties, Operand object) {
    List<Term> predicates = spellings(properties);
    Operand.Variable predicate = symbols.variable();
    return combined(
        ways(subject, predicates.stream().anyMatch(data::mayHaveAliasSubject)),
        List.of(new Way(predicate, List.of(symbols.oneOf(predicate, predicates)), List.of())),
        ways(object, predicates.stream().anyMatch(data::mayHaveAliasObject)));
  }

  List<Algebra> of(Operand subject, Operand.Variable predicate, Operand object) {
    return combined(
        ways(subject, true), ways(predicate, data.mayHaveAliasPredicate()), ways(object, true));
  }

  Expression isNoAlias(Operand.Variable id) {
    Algebra aliases = symbols.table(identity.aliases(), id, symbols.variable());
    return new Expression.Call("!", List.of(new Expression.Exists(aliases)));
  }

  private List<Way> ways(Operand place, boolean mayBeAlias) {
    if (identity.isEmpty() || !mayBeAlias) {
      return Way.only(place);
    }
    if (place instanceof Operand.Variable least) {
      Operand.Variable alias = symbols.variable();
      return List.of(
          new Way(least, List.of(), List.of(isNoAlias(least))),
          new Way(alias, List.of(symbols.table(identity.aliases(), alias, least)), List.of()));
    }
    List<Term> group = identity.groupOf(symbols.valueOf(place));
    if (group.size() == 1) {
      return Way.only(place);
    }
    Operand.Variable member = symbols.variable();
    return List.of(new Way(member, List.of(symbols.oneOf(member, group)), List.of()));
  }

  private List<Algebra> combined(List<Way> subjects, List<Way> predicates, List<Way> objects) {
    List<Algebra> branches = new ArrayList<>();
    for (Way subject : subjects) {
      for (Way predicate : predicates) {
        for (Way object : objects) {
          List<Algebra> joined = new ArrayList<>();
          List<Expression> conditions = new ArrayList<>();
          symbols.countPattern(Stream.of(subject, predicate, object).mapToInt(Way::size).sum());
          joined.add(new Algebra.Triple(subject.stored, predicate.stored, object.stored));
          for (Way way : List.of(subject, predicate, object)) {
            joined.addAll(way.joined);
            conditions.addAll(way.conditions);
          }
          branches.add(Algebras.filter(Algebras.join(joined), conditions));
        }
      }
    }
    return branches;
  }
}

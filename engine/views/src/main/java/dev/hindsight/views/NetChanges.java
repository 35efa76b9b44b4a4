package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells which written triples of one predicate really differ between two versions. Writing an edge
 * of a hierarchy that another store has already would otherwise have all that lies below it read
 * again.
 */
final class NetChanges {
  private final SeededQuery ofSubjects;

  NetChanges(Term predicate, Numbering numbering) {
    Operand.Variable subject = new Operand.Variable(numbering.newSlot());
    Operand.Variable object = new Operand.Variable(numbering.newSlot());
    List<Integer> ends = List.of(subject.slot(), object.slot());
    ofSubjects =
        new SeededQuery(
            subject.slot(),
            new Algebra.Triple(subject, new Operand.Constant(predicate), object),
            ends,
            numbering,
            rows -> new Algebra.Project(rows, ends));
  }

  List<Quad> among(List<Quad> written, int mostRows, Runner one, Runner other) {
    Set<Term> subjects = written.stream().map(Quad::subject).collect(Collectors.toSet());
    Set<List<@Nullable Term>> inOne = new HashSet<>();
    Set<List<@Nullable Term>> inOther = new HashSet<>();
    ofSubjects.run(one, subjects, mostRows, inOne::add);
    ofSubjects.run(other, subjects, mostRows, inOther::add);
    return written.stream()
        .filter(
            quad ->
                inOne.contains(List.of(quad.subject(), quad.object()))
                    != inOther.contains(List.of(quad.subject(), quad.object())))
        .toList();
  }
}

package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.jspecify.annotations.Nullable;

/** The groups and queries around the pattern that is being translated, and its place in each. */
final class Surroundings {
  private static final class Level {
    final List<Element> elements;
    final @Nullable Query query;
    int at;

    Level(List<Element> elements, @Nullable Query query, int at) {
      this.elements = elements;
      this.query = query;
      this.at = at;
    }
  }

  /** From the innermost. */
  private final Deque<Level> levels = new ArrayDeque<>();

  void enter(ElementGroup group) {
    levels.push(new Level(group.getElements(), null, -1));
  }

  /** A group's filters come after all else in it. */
  void enterFilters(ElementGroup group) {
    levels.push(new Level(group.getElements(), null, group.size()));
  }

  void enter(Query query) {
    levels.push(new Level(List.of(), query, 0));
  }

  /** Moves to the next element of the innermost group. */
  void advance() {
    levels.getFirst().at++;
  }

  void leave() {
    levels.pop();
  }

  /**
   * Whether the query chooses values for a variable here: by anything that is written earlier, or
   * later by VALUES or by triples that start from a constant.
   */
  boolean choose(Var variable, Bindings bindings) {
    for (Level level : levels) {
      if (level.query != null) {
        if (level.query.hasValues() && level.query.getValuesVariables().contains(variable)) {
          return true;
        }
        if (!level.query.getProjectVars().contains(variable)) {
          return false;
        }
      } else if (level.elements.stream()
              .limit(level.at)
              .anyMatch(earlier -> Patterns.inScope(earlier).contains(variable))
          || pinned(variable, level.elements.stream().skip(level.at + 1L).toList(), bindings)) {
        return true;
      }
    }
    return false;
  }

  private static boolean pinned(Var variable, List<Element> later, Bindings bindings) {
    Names names = Names.remote().binding(bindings);
    List<Algebra> joined = new ArrayList<>();
    for (Element element : later.stream().flatMap(Surroundings::required).toList()) {
      if (element instanceof ElementData data) {
        List<Integer> columns = names.slots(bindings.free(data.getVars()));
        joined.add(new Algebra.Values(columns, List.of()));
      } else if (element instanceof ElementPathBlock) {
        joined.add(new Patterns(names).translate(element));
      }
    }
    return !new JoinGraph(new Algebra.Join(joined))
        .isScanned(new Operand.Variable(names.slot(variable)));
  }

  /** An element, or else those inside its braces. */
  private static Stream<Element> required(Element element) {
    return switch (element) {
      case ElementGroup group -> group.getElements().stream().flatMap(Surroundings::required);
      case ElementNamedGraph graph -> required(graph.getElement());
      default -> Stream.of(element);
    };
  }
}

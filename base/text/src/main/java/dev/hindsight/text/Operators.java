package dev.hindsight.text;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;

/**
 * Joins the clauses within one pair of brackets. AND binds tighter than OR and than a space, and a
 * sign applies to them all, unless it is an exclusion beside an OR. Lucene's own reading has no
 * such order, and drops the last word of {@code a AND b OR c}.
 */
final class Operators {
  /** What stands before a clause. */
  enum Conjunction {
    NONE,
    AND,
    OR
  }

  private record Item(Occur occur, Clause clause) {}

  private final List<Item> earlier = new ArrayList<>();

  /** The latest item, or the latest that AND joins. */
  private final List<Item> chain = new ArrayList<>();

  /** Whether OR stands before the chain. */
  private boolean afterOr;

  private boolean hasOr;

  /** Takes the next clause. Its own sign or NOT gives its {@code occur}. */
  void add(Conjunction conjunction, Occur occur, Clause clause) {
    if (conjunction != Conjunction.AND) {
      endChain();
      afterOr = conjunction == Conjunction.OR;
      hasOr |= afterOr;
      if (afterOr && !earlier.isEmpty() && earlier.getLast().occur == Occur.MUST_NOT) {
        earlier.add(taken(earlier));
      }
    } else if (!afterOr && chain.size() == 1 && chain.getFirst().occur != Occur.SHOULD) {
      endChain();
      chain.add(taken(earlier));
    }
    chain.add(new Item(occur, clause));
  }

  Clause finish() {
    endChain();
    return taken(earlier).clause;
  }

  private void endChain() {
    if (chain.size() == 1 && (!afterOr || chain.getFirst().occur != Occur.MUST_NOT)) {
      earlier.add(chain.removeFirst());
    } else if (!chain.isEmpty()) {
      chain.replaceAll(
          item -> item.occur == Occur.SHOULD ? new Item(Occur.MUST, item.clause) : item);
      earlier.add(taken(chain));
    }
  }

  /** Empties a list into a group. Unlike in Lucene, one that only excludes matches all else. */
  private Item taken(List<Item> items) {
    List<Clause> required = with(Occur.MUST, items);
    List<Clause> optional = with(Occur.SHOULD, items);
    Clause group =
        new Clause.Group(
            required.isEmpty() && optional.isEmpty() ? List.of(new Clause.Everything()) : required,
            optional,
            with(Occur.MUST_NOT, items),
            hasOr);
    Clause result = items.size() == 1 && optional.size() == 1 ? optional.getFirst() : group;
    items.clear();
    return new Item(Occur.SHOULD, result);
  }

  private static List<Clause> with(Occur occur, List<Item> items) {
    return items.stream().filter(item -> item.occur == occur).map(Item::clause).toList();
  }
}

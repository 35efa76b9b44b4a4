package dev.hindsight.query.plan;

import dev.hindsight.algebra.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Where a block may forget the terms that it has computed. On a copy, that is behind its first
 * patterns and filters, whose rows hold only the copy's own terms. Elsewhere it takes a spool.
 */
final class ComputedTerms {
  /** One batch. Fewer rows are not worth a join that can no longer be reordered whole. */
  private static final double MANY_ROWS = 8192;

  /** Functions whose result holds all the text of their arguments. */
  private static final Set<String> KEEPING_TEXT =
      Set.of("concat", "str", "ucase", "lcase", "iri", "encode_for_uri", "strlang", "strdt");

  private ComputedTerms() {}

  /** How many parts come before that place; 0 if there is none. */
  static int placeIn(Block block, List<Part> parts) {
    if (!parts.getFirst().before().unit()
        || block.items().stream().noneMatch(ComputedTerms::computes)) {
      return 0;
    }
    return (int) parts.stream().takeWhile(part -> onlyMatches(block, part)).count();
  }

  /** Whether so many rows are expected that no conjunction should span the place. */
  static boolean needsPlace(List<Part> parts) {
    return parts.stream().anyMatch(part -> part.moves().getFirst().rows() > MANY_ROWS);
  }

  /** How many parts come before the last steps that compute from many rows; 0 if none need to. */
  static int lastPlaceIn(Block block, List<Part> parts) {
    if (parts.isEmpty()) {
      return 0;
    }
    int place = 0;
    boolean joined = true;
    for (int at = 1; at < parts.size(); at++) {
      Part part = parts.get(at);
      Item item = block.items().get(part.moves().getFirst().position());
      if (joined && part.site() == null && computes(item)) {
        place = at;
        joined = false;
      }
      joined |= !item.isEager();
    }
    // A run forgets its terms between the pages of its first fragment anyway.
    boolean paged = place == 1 && parts.getFirst().site() != null;
    return !paged && needsPlace(parts.subList(0, place + 1)) ? place : 0;
  }

  /**
   * Takes the BINDs that end a later fragment out of it, if they have many rows and would only
   * lengthen what it sends. A gateway must keep the terms of such a fragment's answer.
   */
  static List<Part> keptHere(Block block, List<Part> parts, Slots live) {
    Part last = parts.getLast();
    int sent = last.moves().size();
    while (parts.size() > 1 && sent > 1 && lengthens(block, last.moves().get(sent - 1), live)) {
      sent--;
    }
    if (sent == last.moves().size()) {
      return parts;
    }
    List<Part> split = new ArrayList<>(parts.subList(0, parts.size() - 1));
    split.add(new Part(last.moves().subList(0, sent), last.site(), last.before()));
    split.addAll(last.inside(block, last.before()).subList(sent, last.moves().size()));
    return split;
  }

  private static boolean lengthens(Block block, Choices.Move move, Slots live) {
    return move.rows() > MANY_ROWS
        && block.items().get(move.position()).operation()
            instanceof Operation.Assign(int slot, Expression.Call value)
        && live.has(slot)
        && keepsText(value);
  }

  private static boolean keepsText(Expression expression) {
    return !(expression instanceof Expression.Call(String name, var arguments))
        || (KEEPING_TEXT.contains(name) && arguments.stream().allMatch(ComputedTerms::keepsText));
  }

  private static boolean computes(Item item) {
    return item.operation() instanceof Operation.Assign(_, Expression.Call _)
        || item.operation().blocks().stream()
            .anyMatch(inner -> inner.items().stream().anyMatch(ComputedTerms::computes));
  }

  private static boolean onlyMatches(Block block, Part part) {
    return part.moves().stream()
        .map(move -> block.items().get(move.position()).operation())
        .allMatch(it -> it instanceof Pattern || it instanceof Operation.Test);
  }
}

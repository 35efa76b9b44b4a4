package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Release;
import dev.hindsight.text.Search;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive items that travel as one fragment. More than a pattern and its filters go together
 * only where one shard provably holds every match: the store is their only source, and it either
 * has one shard or they all share the subject. Patterns of one subject also go together to several
 * stores that are proven to {@linkplain Colocation divide their subjects}.
 *
 * @param subject that of the first pattern; null if the fragment starts with something else
 * @param variables those that the fragment has, as keys or from its items
 */
record Site(long stores, @Nullable Operand subject, Slots variables, Subjects subjects) {
  /** A filter of shared subjects is sent if it is no larger than this, and this for each match. */
  private static final int FREE_FILTER_BYTES = 2048;

  private static final int FILTER_BYTES_PER_MATCH = 128;

  /**
   * The site that an item starts, or null if it runs at the gateway.
   *
   * @param once whether its fragment would be sent only once. Otherwise each batch may go to
   *     another replica, so what is not repeatable stays at the gateway.
   */
  static @Nullable Site start(Item item, Slots certain, boolean once, Sources sources) {
    if (sources.isLocal(item.id())) {
      return null;
    }
    long stores = sources.of(item.id());
    return switch (item.operation()) {
      case Pattern pattern ->
          new Site(
              stores,
              pattern.subject(),
              pattern.variables(),
              sources.colocation().covers(stores, pattern) ? Subjects.COLOCATED : Subjects.ANY);
      case Operation.Subquery subquery
          when !subquery.modifiers().isEmpty()
              && QuickCount.applies(subquery.modifiers().getLast(), subquery.body()) ->
          null;
      case Operation.Subquery subquery when SubqueryModifiers.mayNeedDisk(subquery.modifiers()) ->
          null;
      case Operation.Subquery subquery
          when once
              && subquery.original() == null
              && subquery.substituted().isEmpty()
              && isOneShard(stores, sources)
              && canTravel(subquery.body(), Slots.NONE, sources) ->
          new Site(stores, null, item.variables().mentioned(), Subjects.ANY);
      case Operation.Walk _, Operation.Union _, Operation.Subquery _
          when isOneShard(stores, sources) && canTravel(item, certain, sources) ->
          new Site(stores, null, item.variables().mentioned(), Subjects.ANY);
      default -> null;
    };
  }

  /** This site with one more item, or null if the item must run elsewhere. */
  @Nullable Site extend(Item item, Slots certain, Slots possible, Sources sources) {

    boolean local =
        item.isEager()
            || ((Long.bitCount(stores) == 1 || subjects == Subjects.COLOCATED)
                && (sources.of(item.id()) & ~stores) == 0
                && (isOneShard(stores, sources) || sharesSubject(item, sources)));
    Slots mentioned = item.variables().mentioned();
    if (!local
        || !variables.containsAll(mentioned.and(possible))
        || !variables.meets(mentioned)
        || !canTravel(item, certain, sources)
        || item.operation() instanceof Operation.Values
        || item.operation() instanceof Operation.Subquery) {
      return null;
    }
    return new Site(stores, subject, variables.plus(item.variables().possible()), subjects);
  }

  Site with(Subjects others) {
    return new Site(stores, subject, variables, others);
  }

  /** Whether the gateway knows its subject before it asks, given what is surely bound. */
  boolean hasSubjectAsKey(Slots certain) {
    return !(subject instanceof Operand.Variable) || certain.has(subject);
  }

  /**
   * This site where its first pattern has so many matches, which may not repay sending a filter.
   */
  Site forMatches(double matches, Slots certain, Sources sources) {
    return subjects == Subjects.COLOCATED
            && !hasSubjectAsKey(certain)
            && sources.colocation().filterBytes(stores)
                > FREE_FILTER_BYTES + FILTER_BYTES_PER_MATCH * matches
        ? with(Subjects.ANY)
        : this;
  }

  private boolean sharesSubject(Item item, Sources sources) {
    return switch (item.operation()) {
      case Pattern pattern ->
          pattern.subject().equals(subject)
              && (subjects != Subjects.COLOCATED || sources.colocation().covers(stores, pattern));
      case Operation.Walk _, Operation.Subquery _, Operation.Minus _ -> false;
      default ->
          item.operation().blocks().stream()
              .allMatch(
                  block ->
                      !block.hidden().has(subject)
                          && block.items().stream()
                              .allMatch(inner -> sharesSubject(inner, sources)));
    };
  }

  private static boolean isOneShard(long stores, Sources sources) {
    return Long.bitCount(stores) == 1
        && sources.layout().shardsOf(Long.numberOfTrailingZeros(stores)).size() == 1;
  }

  private static boolean canTravel(Item item, Slots certain, Sources sources) {
    return item.repeatable()
        && switch (item.operation()) {
          case Operation.GraphNames _, Operation.ForEach _, Operation.Search _ -> false;
          case Operation.Values(Algebra.Table _, _) -> false;
          case Operation.Assign(_, Expression.Call value)
              when value.function().equals(Search.SCORE) ->
              sources.catalog().level() >= Release.FOURTH_LEVEL;
          // From no bound end, a walk of no steps starts at every term of every store.
          case Operation.Walk walk
              when walk.closure().reflexive() && !Walks.hasBoundEnd(walk, certain) ->
              false;
          case Operation.Walk walk -> canTravel(walk.step(), Slots.NONE, sources);
          case Operation.Subquery subquery -> canTravel(subquery.body(), Slots.NONE, sources);
          case Operation.Minus minus -> canTravel(minus.right(), Slots.NONE, sources);
          default ->
              item.operation().blocks().stream()
                  .allMatch(block -> canTravel(block, certain.minus(block.hidden()), sources));
        };
  }

  private static boolean canTravel(Block block, Slots certain, Sources sources) {
    return block.items().stream().allMatch(item -> canTravel(item, certain, sources));
  }
}

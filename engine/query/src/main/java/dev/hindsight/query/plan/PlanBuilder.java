package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Release;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.fragment.Fragment;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns choices into a plan for one catalog: it forms fragments, and drops what nothing reads. */
public final class PlanBuilder {
  /** How much is left to the stores. */
  public enum Mode {
    /** As much as is provably local. */
    FRAGMENTS,
    /** Single patterns, so that the gateway sees each key that is read. */
    PATTERNS,
    /** Single patterns, corrected by the changes of an update in progress. */
    OVERLAY
  }

  /** Whom the rows of each step are counted for. */
  public enum Counting {
    /** Only where a step runs as planned, so that its fan-out means the same in every run. */
    FOR_HISTORY,
    /** Wherever a step runs. */
    FOR_ANALYSIS,
    /** As for analysis, but replicas below level 3 can count only steps that keep their place. */
    FOR_ANALYSIS_AT_GATEWAY
  }

  /**
   * A plan, and the width of its batches.
   *
   * @param readsCopy whether it reads the serving copy
   * @param restricted whether the copy must then hide the stores that may not be read
   * @param asksStores whether it sends a fragment
   * @param shortcuts those that are built into it, so that every run takes them
   * @param planned empty unless it was built for an analysis
   */
  public record Built(
      Plan plan,
      int slots,
      boolean readsCopy,
      boolean restricted,
      boolean asksStores,
      Set<Shortcut> shortcuts,
      PlannedShortcuts planned) {}

  private final Choices choices;
  private final Sources sources;
  private final Mode mode;
  private final Counting counting;
  private final Leaves leaves;
  private final int keySlot;
  private final ItemPlans items;
  private final Cutoffs cutoffs;
  private final Merges merges;
  private final StarPlans stars;
  private final PlannedShortcuts foreseen;
  private final Set<Shortcut> shortcuts = EnumSet.noneOf(Shortcut.class);
  private int slots;
  private boolean readsCopy;
  private boolean restricted;
  private boolean asksStores;

  /**
   * Whether what is being built runs in another way than was planned, so history must not hear of
   * it.
   */
  private boolean unplanned;

  private boolean inPlannedSide;

  /** Whether what is being built repeats steps that are counted elsewhere. */
  private boolean repeating;

  /** The fragment that is being built; null at the gateway. */
  private @Nullable FragmentBuilder shipped;

  private PlanBuilder(
      QueryBlocks outline,
      Choices choices,
      Sources sources,
      Mode mode,
      Counting counting,
      Leaves leaves) {
    this.counting = counting;
    this.choices = choices;
    this.sources = sources;
    this.mode = mode;
    this.leaves = leaves;
    keySlot = outline.slots();
    slots = keySlot + 1;
    cutoffs = new Cutoffs(this, choices.blindRows());
    foreseen = new PlannedShortcuts(counting != Counting.FOR_HISTORY);
    items =
        new ItemPlans(
            this,
            new SubqueryPlans(this, sources, mode, leaves, keySlot, cutoffs, new HashMap<>()),
            leaves);
    merges = new Merges(this, sources, choices);
    stars = new StarPlans(this, sources, leaves, choices.blindRows());
  }

  public static Built build(
      QueryBlocks outline,
      Choices choices,
      Sources sources,
      Mode mode,
      Counting counting,
      Leaves leaves) {
    PlanBuilder builder = new PlanBuilder(outline, choices, sources, mode, counting, leaves);
    Plan plan = builder.block(outline.root(), Bound.NOTHING, RowDemand.of(outline.shape()));
    return new Built(
        plan,
        builder.slots,
        builder.readsCopy,
        builder.restricted,
        builder.asksStores,
        builder.shortcuts,
        builder.foreseen);
  }

  Plan block(Block block, Bound entry, RowDemand demand) {
    Slots hidden = block.hidden().and(entry.possible());
    if (hidden.isEmpty()) {
      return stages(block, parts(block, entry), demand);
    }
    if (block.computesKey(entry.possible()) && runsAtThirdLevel()) {
      block.items().forEach(item -> foreseen.add(item, Shortcut.COMPUTED_KEY));
      return valueJoins(block).onComputedKey(entry, demand);
    }
    List<Plan.Stage> stages = new ArrayList<>();
    List<Plan.Stage> returns = new ArrayList<>();
    for (int slot : hidden.toArray()) {
      int aside = slots++;
      stages.add(uncounted(new Plan.Bind(aside, new Operand.Variable(slot)), slot));
      returns.add(uncounted(new Plan.Bind(slot, new Operand.Variable(aside)), aside));
    }
    stages.add(
        uncounted(
            stages(
                block,
                parts(block, entry.without(hidden)),
                demand.ofAll(demand.live().plus(hidden)))));
    stages.addAll(returns);
    return new Plan.Sequence(stages);
  }

  List<Part> parts(Block block, Bound entry) {
    List<Choices.Move> planned = choices.blocks().get(block.id());
    List<Choices.Move> moves = unplanned ? Walks.reordered(block, planned, entry) : planned;
    Part.checkLegal(block, moves, entry);
    return valueJoins(block)
        .gather(
            shipped == null && mode == Mode.FRAGMENTS && !block.isHuge()
                ? new Sides(this, block, sources, choices.blindRows())
                    .cut(
                        new LateProducts(this, block, sources, choices.blindRows())
                            .reorder(moves, entry),
                        entry,
                        new Cycles(this, block, sources, leaves, keySlot, choices.blindRows())::cut)
                : Part.cut(block, moves, entry, sources, shipped == null ? mode : null));
  }

  ValueJoins valueJoins(Block block) {
    return new ValueJoins(this, block, choices.blindRows());
  }

  <T> T unplanned(Supplier<T> building) {
    boolean outer = unplanned;
    unplanned = true;
    T built = building.get();
    unplanned = outer;
    return built;
  }

  /**
   * Builds one of the {@link Sides}. History must not hear of its steps, but the run must hear of
   * its long lists, since a side is read whole and may be a hub.
   */
  <T> T asSide(Supplier<T> building) {
    boolean outer = inPlannedSide;
    inPlannedSide = announcesLists();
    T built = unplanned(building);
    inPlannedSide = outer;
    return built;
  }

  /** Whether stores tell the run of a long list before they read it for what is being built. */
  boolean announcesLists() {
    return !unplanned || inPlannedSide;
  }

  /** Builds steps that are counted for nobody, since another part of the plan stands for them. */
  <T> T repeating(Supplier<T> building) {
    boolean outer = repeating;
    repeating = true;
    T built = unplanned(building);
    repeating = outer;
    return built;
  }

  Plan stages(Block block, List<Part> planned, RowDemand demand) {
    List<Part> given =
        new WalkParts(this, block, sources, shipped == null ? mode : null, choices.blindRows())
            .recut(planned, demand);
    boolean forgets =
        demand.forgets() && shipped == null && !given.isEmpty() && given.getFirst().before().unit();
    boolean forgetsOnCopy = forgets && sources.isAllLocal();
    List<Part> cut = forgets ? ComputedTerms.keptHere(block, given, demand.live()) : given;
    int apart =
        forgetsOnCopy && ComputedTerms.needsPlace(cut) ? ComputedTerms.placeIn(block, cut) : 0;
    // A replica needs no spool, but only that the join ends there.
    int computing =
        Math.max(apart, forgets || shipped != null ? ComputedTerms.lastPlaceIn(block, cut) : 0);
    List<Part> parts =
        new ArrayList<>(Conjunctions.gather(block, cut.subList(0, apart), this::isLocal));
    parts.addAll(Conjunctions.gather(block, cut.subList(apart, computing), this::isLocal));
    int spool = forgets && computing > apart ? parts.size() : 0;
    parts.addAll(Conjunctions.gather(block, cut.subList(computing, cut.size()), this::isLocal));
    int forgetting = forgetsOnCopy ? ComputedTerms.placeIn(block, parts) : 0;

    RowDemand whole = block.draws() ? demand.listed() : demand;
    if (spool == 0) {
      return inTurn(block, parts, whole, forgetting);
    }
    // The first parts become one stage, whose rows may wait on disk.
    List<Part> later = parts.subList(spool, parts.size());
    Slots read = later.stream().map(part -> part.mentioned(block)).reduce(Slots.NONE, Slots::plus);
    Plan first =
        new Plan.External(
            Operators.spooling(
                inTurn(block, parts.subList(0, spool), whole.before(read), forgetting),
                merges.countSlot(whole)));
    List<Part> all = new ArrayList<>(later);
    all.addFirst(
        new Part(
            parts.subList(0, spool).stream().flatMap(part -> part.moves().stream()).toList(),
            null,
            parts.getFirst().before(),
            _ -> first));
    return inTurn(block, all, whole, forgetting - spool + 1);
  }

  /**
   * Parts that each feed the next. The one at {@code forgetting}, unless it is the first, lets the
   * run forget terms.
   */
  private Plan inTurn(Block block, List<Part> planned, RowDemand demand, int forgetting) {
    // Whatever may forget terms must see all that holds them.
    int pinned =
        planned.isEmpty() || !planned.getFirst().before().unit()
            ? 0
            : Math.clamp(forgetting + 1L, 1, planned.size());
    List<Part> merging = merges.ordered(block, planned, demand, pinned);
    List<Part> parts = merging == null ? planned : merging;
    Plan.Stage[] stages = new Plan.Stage[parts.size()];
    RowDemand wanted = demand;
    for (int at = parts.size() - 1; at >= 0; at--) {
      Part part = parts.get(at);
      Slots mentioned = part.mentioned(block);
      RowDemand own = part.before().unit() ? wanted : wanted.repeated();
      Choices.Move first = part.moves().getFirst();
      Item item = block.items().get(first.position());

      Plan plan =
          part.site() == null
              ? here(block, part, own)
              : remote(block, part, part.site(), own, null);
      stages[at] =
          new Plan.Stage(
              at > 0 && at == forgetting ? new Plan.External(Operators.forgetting(plan)) : plan,
              part.moves().size() == 1 && part.join() == null && !cutoffs.isInStore(block, part)
                  ? counter(item)
                  : Plan.Stage.UNCOUNTED,
              mentioned.minus(wanted.live()).toArray(),
              shipped == null && mode == Mode.FRAGMENTS && !sources.isLocal(item.id())
                  ? Part.anchor(block, parts, at)
                  : Plan.Anchor.NONE);
      wanted = wanted.before(mentioned);
    }
    return merging == null
        ? new Plan.Sequence(List.of(stages))
        : foreseen.ofJoin(
            block, parts, merges.pipeline(block, parts, List.of(stages), demand, pinned));
  }

  /** Whether the item's data is where the plan that is being built will run. */
  private boolean isLocal(Item item) {
    return shipped != null || sources.isLocal(item.id());
  }

  private Plan here(Block block, Part part, RowDemand demand) {
    if (part.join() != null) {
      return part.join().apply(demand);
    }
    Choices.Move first = part.moves().getFirst();
    return part.moves().size() == 1
        ? items.plan(block.items().get(first.position()), first.method(), part.before(), demand)
        : foreseen.ofJoin(
            block,
            part,
            Conjunctions.plan(
                block,
                part,
                demand,
                choices.blindRows(),
                merges.of(block, part.moves(), demand),
                items::plan,
                this::memberCounter));
  }

  private int memberCounter(Item item) {
    boolean anywhere =
        shipped == null ? counting != Counting.FOR_HISTORY : counting == Counting.FOR_ANALYSIS;
    return anywhere ? Plan.Member.anywhere(counter(item)) : counter(item);
  }

  /** Has a plan that stands for an item counted for a reader. Its rows would mislead history. */
  Plan counted(Item item, Plan plan) {
    int counter = unplanned(() -> counter(item));
    return new Plan.Sequence(List.of(new Plan.Stage(plan, counter, new int[0], Plan.Anchor.NONE)));
  }

  boolean isUncounted() {
    return repeating || (unplanned && counting == Counting.FOR_HISTORY);
  }

  /** Where the rows of an item's step are counted in what is being built. */
  int counter(Item item) {
    if (isUncounted()) {
      return Plan.Stage.UNCOUNTED;
    }
    return shipped == null ? item.id() : shipped.counter(item);
  }

  Plan remote(Block block, Part part, Site site, RowDemand demand, @Nullable Reduction reduction) {
    Choices.Move first = part.moves().getFirst();
    Item item = block.items().get(first.position());
    if (mode == Mode.OVERLAY && item.operation() instanceof Pattern pattern) {
      int own = slots;
      slots += OverlayPlan.SLOTS;
      return OverlayPlan.of(pattern, own, keySlot, sources.layout().allStores(), leaves);
    }
    if (stars.applies(block, part, site, demand, reduction)) {
      foreseen.add(block, part, Shortcut.WHOLE_STAR);
      return stars.plan(block, part, site, demand, reduction);
    }
    asksStores = true;
    return new RemotePlans(this, sources, leaves, choices, block, part, site, demand)
        .plan(mode == Mode.FRAGMENTS, reduction);
  }

  /** A triple held by two stores counts once, which can only be seen from all of its terms. */
  static boolean overlaps(Site site, RowDemand demand) {
    return Long.bitCount(site.stores()) > 1 && !demand.distinct() && !site.subjects().areDisjoint();
  }

  /**
   * Whether a fragment is a lone pattern that leads from one node of a repeated path to the next.
   */
  boolean isStepOfWalk(Fragment fragment) {
    return fragment.plan() instanceof Plan.Match
        && fragment.keys().length == 1
        && fragment.outputs().length == 1
        && items.isWalkedBetween(Slots.NONE.with(fragment.keys()[0]).with(fragment.outputs()[0]));
  }

  /** The plan's measure of what is too few rows to weigh orders for. */
  int blindRows() {
    return choices.blindRows();
  }

  Merges merges() {
    return merges;
  }

  /** Gives what builds the next fragment. */
  FragmentBuilder newFragment() {
    return new FragmentBuilder(this, choices, sources, items, cutoffs, keySlot);
  }

  /** Says that what is built from now on runs in a fragment, or for null at the gateway. */
  void enter(@Nullable FragmentBuilder fragment) {
    shipped = fragment;
  }

  /** Notes the memory that a modifier will need for so many rows, if it runs in a fragment. */
  void expect(Algebra modifier, Block body, long rows) {
    if (shipped != null) {
      shipped.expect(modifier, body, rows);
    }
  }

  boolean isUnplanned() {
    return unplanned;
  }

  boolean countsForHistory() {
    return counting == Counting.FOR_HISTORY;
  }

  /** The width of its batches so far. */
  int slots() {
    return slots;
  }

  int freshSlot() {
    return slots++;
  }

  /** Whether a fragment may have the plans of level 3, and need not show each key that it reads. */
  boolean mayShipThirdLevel() {
    return mode == Mode.FRAGMENTS && sources.catalog().level() >= Release.THIRD_LEVEL;
  }

  /** Whether what is being built will run in a shard. */
  boolean isInFragment() {
    return shipped != null;
  }

  /** Whether the node that will run what is being built knows the plans of cluster level 3. */
  boolean runsAtThirdLevel() {
    return shipped == null || sources.catalog().level() >= Release.THIRD_LEVEL;
  }

  Plan exists(Plan pattern, int mark, @Nullable Boolean keep) {
    return items.exists(pattern, mark, keep);
  }

  PlannedShortcuts planned() {
    return foreseen;
  }

  /** Notes a shortcut that every run takes at an item. */
  void takes(Item item, Shortcut shortcut) {
    shortcuts.add(shortcut);
    foreseen.add(item, shortcut);
  }

  void readLocally(Pattern pattern) {
    readsCopy = true;
    restricted |= sources.isRestricted(pattern);
  }

  /** Notes the parameters that a fragment will need. */
  Expression noted(Expression expression) {
    if (expression instanceof Operand.Parameter(int index) && shipped != null) {
      shipped.needs(index);
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(this::noted);
    }
    return expression;
  }
}

package dev.hindsight.query.plan;

import dev.hindsight.operators.Foresight;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The shortcuts that each item of a plan is set to take, in the gateway or in a store. */
public final class PlannedShortcuts {
  private final boolean areWanted;
  private final Map<Integer, Set<Shortcut>> byItem = new HashMap<>();

  /** Only a plan that is built to be explained notes any. */
  PlannedShortcuts(boolean areWanted) {
    this.areWanted = areWanted;
  }

  public Set<Shortcut> of(int item) {
    return byItem.getOrDefault(item, Set.of());
  }

  void add(Item item, Shortcut shortcut) {
    if (areWanted) {
      byItem.computeIfAbsent(item.id(), _ -> EnumSet.noneOf(Shortcut.class)).add(shortcut);
    }
  }

  void add(Block block, Part part, Shortcut shortcut) {
    part.moves().forEach(move -> add(block.item(move), shortcut));
  }

  /** Notes those of an item's own plan: a modifier, or the stages of a walk. */
  Plan ofStep(Item item, Plan plan) {
    if (areWanted) {
      List<Plan> steps =
          plan instanceof Plan.Sequence(var stages) && item.operation() instanceof Operation.Walk
              ? stages.stream().map(Plan.Stage::plan).toList()
              : List.of(plan);
      steps.forEach(step -> Foresight.ofStep(step).forEach(shortcut -> add(item, shortcut)));
    }
    return plan;
  }

  Plan ofJoin(Block block, Part part, Plan.Conjunction join) {
    List<Set<Shortcut>> byMember = areWanted ? Foresight.of(join) : List.of();
    for (int at = 0; at < byMember.size(); at++) {
      Item item = block.item(part.moves().get(at));
      byMember.get(at).forEach(shortcut -> add(item, shortcut));
    }
    return join;
  }

  Plan ofJoin(Block block, List<Part> parts, Plan.Pipeline join) {
    List<Set<Shortcut>> byStage = areWanted ? Foresight.of(join) : List.of();
    for (int at = 0; at < byStage.size(); at++) {
      Part part = parts.get(at);
      for (Shortcut shortcut : byStage.get(at)) {
        if (shortcut == Shortcut.MERGED_ROWS) {
          add(block.item(part.moves().getLast()), shortcut);
        } else {
          add(block, part, shortcut);
        }
      }
    }
    return join;
  }
}

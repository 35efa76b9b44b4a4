package dev.hindsight.copy.placement;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.ScopeAssigner;
import dev.hindsight.copy.Sizes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one gateway makes of the published groups: its own share, and where to find the rest. */
public final class Membership implements ScopeAssigner {
  private record Read(Map<String, String> settings, @Nullable String head, Groups groups) {}

  private final String self;
  private final CopySettings settings;
  private final ScopeAssigner everything;
  private final OwnShare ownShare;
  private volatile Read read = new Read(Map.of(), null, Groups.NONE);

  /** All gateways as one group, while everything fits. */
  private volatile Groups alike = Groups.NONE;

  /** Its group's scope, once that has ceased to fit with no planner there to change it. */
  private volatile @Nullable CopyScope outgrown;

  public Membership(
      String self, Supplier<List<String>> gateways, CopySettings settings, Demands demands) {
    ownShare = new OwnShare(demands, settings.limitBytes());
    this.self = self;
    this.settings = settings;
    everything = ScopeAssigner.everything(settings, gateways);
  }

  /** False if the operator has switched copies off. */
  public boolean wantsCopies() {
    return settings.limitBytes() > 0;
  }

  /** The same object until the groups change. For any thread. */
  public Groups groups(Catalog catalog) {
    Groups published = published(catalog);
    return published.all().isEmpty() ? alike : published;
  }

  /** As it last saw them. */
  public int groupCount() {
    return (read.groups.all().isEmpty() ? alike : read.groups).wanted().size();
  }

  private Groups published(Catalog catalog) {
    Read last = read;
    Map<String, String> now = catalog.settings();
    if (last.settings != now) {
      String head = GroupSettings.head(now);
      last =
          new Read(
              now, head, Objects.equals(head, last.head) ? last.groups : GroupSettings.read(now));
      read = last;
    }
    return last.groups;
  }

  @Override
  public Assignment assign(Catalog catalog, Sizes sizes) {
    Groups published = published(catalog);
    Group own = published.of(self);
    if (own == null) {
      Assignment whole = everything.assign(catalog, sizes);
      boolean fits = !whole.scope().equals(CopyScope.NOTHING);
      List<Group> one =
          fits ? List.of(new Group(whole.scope(), whole.holders(), List.of(), 1)) : List.of();
      if (!one.equals(alike.all())) {
        alike = new Groups(one, whole.reason());
      }
      List<Group> wanted = published.wanted();
      if (fits) {
        return whole;
      }
      if (wanted.isEmpty()) {
        return requireNonNullElse(withoutPlanners(catalog, sizes), whole);
      }
      // The planners have not heard of this gateway yet.
      own = wanted.get(Math.floorMod(self.hashCode(), wanted.size()));
    }
    if (!isAllowed(own.scope(), catalog)) {
      return new Assignment(
          CopyScope.NOTHING, List.of(self), "its group was made for other settings");
    }
    if (own.scope().equals(outgrown) || sizes.bytes(catalog, own.scope()) > settings.limitBytes()) {
      Assignment instead = withoutPlanners(catalog, sizes);
      outgrown = instead == null ? null : own.scope();
      if (instead != null) {
        return instead;
      }
    }
    return new Assignment(
        own.scope(),
        own.holders(),
        "its group covers %.1f%% of the queries".formatted(100 * own.share()));
  }

  /** Null while a planner answers, or if nothing that is asked for fits. */
  private @Nullable Assignment withoutPlanners(Catalog catalog, Sizes sizes) {
    CopyScope scope = ownShare.scope(catalog, sizes, each -> isAllowed(each, catalog));
    return scope.equals(CopyScope.NOTHING)
        ? null
        : new Assignment(
            scope, List.of(self), "no planner answers, so it holds what it is asked most");
  }

  /** A placement outlives a restart, which may have changed what can be copied. */
  private boolean isAllowed(CopyScope scope, Catalog catalog) {
    return wantsCopies() && (scope.anyStores() & ~settings.copiedStores(catalog)) == 0;
  }
}

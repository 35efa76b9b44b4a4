package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Quad;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Saves the writes that a salvage takes out of service, as patches. Each is what one branch changed
 * in the store after it parted from the branch that stays. So loading it undoes only what that
 * branch itself had undone. Methods block; for one thread.
 */
public final class SavedWrites {
  /**
   * One patch. Its file is named for the store, so that a load gives new graphs that home.
   *
   * @param doubtful whether it deletes all that only the other branch has, since no replica still
   *     tells which of those quads this branch deleted and which the other added
   */
  public record Patch(Path file, long added, long deleted, boolean doubtful) {}

  private final List<Patch> patches = new ArrayList<>();
  private final List<String> gaps = new ArrayList<>();
  private final Network network;
  private final FencedStore fenced;
  private final Path work;
  private final Path target;

  /**
   * @param work a folder for its own use
   * @param target the folder for the patches of all salvages of the store, on the same disk
   */
  SavedWrites(Network network, FencedStore fenced, Path work, Path target) {
    this.network = network;
    this.fenced = fenced;
    this.work = work;
    this.target = target;
  }

  public List<Patch> patches() {
    return patches;
  }

  /** What could not be saved, in lines for people. */
  public List<String> gaps() {
    return gaps;
  }

  void save(Branch leaving, Branch staying) throws IOException {
    long shared = leaving.partsFrom(staying);
    long last =
        leaving.shards().stream().mapToLong(each -> leaving.lastCommit(each.id())).max().orElse(0);
    if (last <= shared) {
      return;
    }
    try {
      Folders.create(work);
      Content own = contentOf(leaving, shared, Long.MAX_VALUE);
      String name = "version-" + last + "-of-history-" + leaving.catalog().timeline().name();
      Optional<List<Path>> base = commonContent(leaving, staying, shared);
      save(
          name,
          last,
          own,
          base.isPresent() ? base.get() : contentOf(staying, shared, Long.MAX_VALUE).segments,
          base.isPresent());
    } finally {
      Folders.delete(work);
    }
  }

  /**
   * For a folder with commits that no log describes.
   *
   * @param without the store, with every such folder set aside
   */
  void save(FoundReplica folder, FencedStore without) throws IOException {
    Branch present = without.present();
    Path scratch = work.resolve("replay");
    Provenance.Identity range = requireNonNull(folder.provenance()).shard();
    try {
      Folders.create(work);
      ShardReplay leaving = ShardReplay.ofFolder(network, folder, without, scratch);
      ShardReplay.Result own = leaving.exportTo(work, Long.MAX_VALUE, range::owns);
      Optional<List<Path>> common = Optional.empty();
      if (!folder.isOfNoShardIn(present.layout())) {
        Shard shard = present.layout().shard(folder.shard());
        ShardReplay staying = new ShardReplay(network, present, shard, without, scratch);
        staying.exportTo(work, Long.MAX_VALUE);
        if (leaving.shares(folder.lastCommit(), staying)) {
          return;
        }
        common = commonContent(leaving, staying, leaving.partsFrom(staying).orElse(-1));
      }
      save(
          "version-%d-of-shard-%d-on-%s"
              .formatted(folder.lastCommit(), folder.shard(), folder.files().node()),
          folder.lastCommit(),
          new Content(own.segment().stream().toList(), own.reached() == folder.lastCommit()),
          common.isPresent() ? common.get() : presentContent(range, without),
          common.isPresent());
    } finally {
      Folders.delete(work);
    }
  }

  /** What the store holds now of a shard's subjects. */
  private List<Path> presentContent(Provenance.Identity range, FencedStore store)
      throws IOException {
    List<Path> segments = new ArrayList<>();
    for (Shard shard : store.present().shards()) {
      if (shard.fromKey() < range.toKey() && range.fromKey() < shard.toKey()) {
        new ShardReplay(network, store.present(), shard, store, work.resolve("replay"))
            .exportTo(work, Long.MAX_VALUE, subject -> shard.owns(subject) && range.owns(subject))
            .segment()
            .ifPresent(segments::add);
      }
    }
    return segments;
  }

  /**
   * @param isCommon whether the content before is that of when the sides parted, and not the other
   *     side's last
   */
  private void save(String stem, long last, Content own, List<Path> before, boolean isCommon)
      throws IOException {
    String name = own.whole ? stem : stem + "-in-part";
    if (!own.whole) {
      gaps.add("no node has all of the store as of version " + last);
    }
    // What a shard lacks because it could not be read is not known to have been deleted.
    Difference deleted = own.whole ? new Difference(before, own.segments) : Difference.NONE;
    write(name, new Difference(own.segments, before), isCommon ? deleted : Difference.NONE, false);
    if (!isCommon) {
      write(name + "-deletions", Difference.NONE, deleted, true);
    }
  }

  private record Content(List<Path> segments, boolean whole) {}

  /** The quads of some segments that are not in others. */
  private record Difference(List<Path> of, List<Path> without) {
    static final Difference NONE = new Difference(List.of(), List.of());
  }

  private Content contentOf(Branch branch, long shared, long version) throws IOException {
    List<Path> segments = new ArrayList<>();
    boolean whole = true;
    for (Shard shard : branch.shards()) {
      ShardReplay replay =
          ShardReplay.exact(network, branch, shard, fenced, work.resolve("replay"), shared);
      ShardReplay.Result result = replay.exportTo(work, version);
      result.segment().ifPresent(segments::add);
      whole &= replay.isLastThrough(result.reached(), version) && !replay.isDisputed();
    }
    return new Content(segments, whole);
  }

  /** The store as it was when the two parted, unless each replica's data has absorbed more. */
  private Optional<List<Path>> commonContent(Branch one, Branch other, long shared)
      throws IOException {
    for (Branch branch : List.of(one, other)) {
      // A branch that has dropped or salvaged the store since has other shards.
      if (firstShardOf(branch) == Math.min(firstShardOf(one), firstShardOf(other))) {
        Content content = contentOf(branch, shared, shared);
        if (content.whole) {
          return Optional.of(content.segments);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * The content that two branches share of one shard, whose last shared commit is -1 if it is not
   * known.
   */
  private Optional<List<Path>> commonContent(ShardReplay one, ShardReplay other, long shared)
      throws IOException {
    for (ShardReplay side : shared < 0 ? List.<ShardReplay>of() : List.of(one, other)) {
      ShardReplay.Result common = side.exportTo(work, shared);
      if (common.reached() == shared) {
        return Optional.of(common.segment().stream().toList());
      }
    }
    return Optional.empty();
  }

  /** The id that the store's first shard had before any split. */
  private static int firstShardOf(Branch branch) {
    if (branch.shards().isEmpty()) {
      return Integer.MAX_VALUE;
    }
    Shard shard = branch.shards().getFirst();
    while (shard.parent() != Shard.NO_PARENT) {
      shard = branch.layout().shard(shard.parent());
    }
    return shard.id();
  }

  private void write(String name, Difference added, Difference deleted, boolean doubtful)
      throws IOException {
    try (PatchFile patch = new PatchFile(work.resolve("draft"))) {
      addRows(patch, false, deleted);
      long deletions = patch.rows();
      addRows(patch, true, added);
      if (patch.rows() > 0) {
        Path file = target.resolve(name).resolve(fenced.name() + ".rdfp");
        patch.publish(file);
        patches.add(new Patch(file, patch.rows() - deletions, deletions, doubtful));
      }
    }
  }

  private void addRows(PatchFile patch, boolean added, Difference quads) throws IOException {
    Path folder = work.resolve("difference");
    try (ShardStore store = ShardStore.open(folder)) {
      store.apply(1, ShardChange.NONE.withSegments(List.of(), quads.of));
      store.apply(2, ShardChange.NONE.withSegments(quads.without, List.of()));
      try (StoredView view = store.view(2)) {
        for (QuadScan scan = new QuadScan(view, List.of(ShardChange.EVERY_GRAPH));
            scan.advance(); ) {
          patch.row(added, renamed(scan.quad()));
        }
      }
    } finally {
      Folders.delete(folder);
    }
  }

  private Quad renamed(Quad quad) {
    return StoreExport.renamed(quad, fenced.name(), fenced.present().catalog());
  }
}

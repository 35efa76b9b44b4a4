package dev.hindsight.replica.folder;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folders of a node's shards. Methods block; one thread at a time changes a shard's. */
public final class ShardFolders {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFolders.class);
  private static final String PREFIX = "shard-";
  private static final String ASIDE = "aside";
  private static final String FOREIGN = "foreign";
  private static final Pattern SET_ASIDE = Pattern.compile(PREFIX + "(\\d{1,9})\\.\\d+");

  /** What releases up to 0.3.0 rebuilt a ledger from. */
  private static final List<String> OBSOLETE =
      List.of("dossier", "proofs", "homes", "keys", "layout");

  private final Path root;

  /** Of folders that are not open. A cold start asks again and again. */
  private final Map<Integer, Long> lastCommits = new ConcurrentHashMap<>();

  public ShardFolders(Path root) {
    this.root = root;
  }

  public ShardFolder of(int shard) {
    return new ShardFolder(root.resolve(PREFIX + shard));
  }

  public boolean has(int shard) {
    return Files.exists(of(shard).path());
  }

  public Path root() {
    return root;
  }

  /** Every shard's folder, also those that are set aside, with its shard's id. */
  public Map<Path, Integer> all() throws IOException {
    Map<Path, Integer> all = new LinkedHashMap<>();
    ids().forEach(shard -> all.put(of(shard).path(), shard));
    Path aside = root.resolve(ASIDE);
    for (Path path : Files.exists(aside) ? Folders.list(aside) : List.<Path>of()) {
      Matcher name = SET_ASIDE.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        all.put(path, Integer.valueOf(name.group(1)));
      }
    }
    return all;
  }

  public List<Integer> ids() throws IOException {
    return Folders.list(Folders.create(root)).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .filter(name -> name.matches(PREFIX + "\\d{1,9}"))
        .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
        .toList();
  }

  public long lastCommit(int shard) {
    return lastCommits.computeIfAbsent(shard, _ -> of(shard).lastCommit());
  }

  /** Hears that a folder has been written to. */
  public void changed(int shard) {
    lastCommits.remove(shard);
  }

  /** See {@link Provenance#isLeftBehind}. Without a forced start, nothing is. */
  public boolean isLeftBehind(int shard, Layout layout, Timeline timeline) throws IOException {
    finishRewind(shard);
    return has(shard)
        && timeline.eras().stream().anyMatch(Timeline.Era::isForced)
        && Provenance.isLeftBehind(
            of(shard).provenance(), shard, lastCommit(shard), layout, timeline);
  }

  /**
   * Sets aside a folder that was left behind. If the commits that a history lacks are only in its
   * log, the next folder starts with the others, since every peer may have been left behind too.
   */
  public void rewind(int shard, Layout layout, Timeline timeline, long lastShared)
      throws IOException {
    LongPredicate lost = version -> version > lastShared || timeline.skipped(version);
    boolean isAnothers =
        Provenance.isOfAnotherShard(
            of(shard).provenance(), shard, lastCommit(shard), layout, timeline);
    rewind(shard, isAnothers ? _ -> true : lost);
  }

  /** Does as a salvage asks. A folder that has gone has been set aside already. */
  public void setAside(int shard, ReplicaRequest.SetAside request) throws IOException {
    if (!has(shard)) {
      return;
    }
    ShardFolder folder = of(shard);
    if (folder.lastCommit() != request.lastCommit()
        || !folder.links().reversed().stream().limit(1).toList().equals(request.lastLogged())) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "the folder of shard id "
              + shard
              + " has changed during the export; run the command again");
    }
    Provenance noted = folder.provenance();
    rewind(shard, version -> request.keepThrough() == 0 || version > request.keepThrough());
    if (noted != null && has(shard)) {
      folder.note(noted);
    }
  }

  private void rewind(int shard, LongPredicate lost) throws IOException {
    ShardFolder old = of(shard);
    Folders.delete(rewound(shard));
    if (!lost.test(old.flushedVersion())) {
      old.copyTo(
          rewound(shard),
          entry ->
              !(entry instanceof LogEntry.Applied(Commit commit)
                  && lost.test(commit.link().version())));
    }
    setAside(shard);
    finishRewind(shard);
  }

  /** The first field of its dossier, while that is there. Other nodes have one too. */
  public OptionalLong versionNotedByEarlierRelease() {
    try {
      Decoder in = new SealedFile("hindsight-dossier", 1).read(root.resolve("dossier"));
      in.fixed();
      return OptionalLong.of(in.number());
    } catch (IOException missingOrDamaged) {
      return OptionalLong.empty();
    }
  }

  private Path rewound(int shard) {
    return root.resolve("rewound-" + shard);
  }

  private void finishRewind(int shard) throws IOException {
    if (!has(shard) && Files.exists(rewound(shard))) {
      try {
        DurableFiles.move(rewound(shard), of(shard).path());
      } finally {
        changed(shard);
      }
    }
  }

  /** Whether a shard's folder is of another cluster than the one with this {@link FirstEra}. */
  public boolean isForeign(int shard, long firstEra) {
    return FirstEra.differ(of(shard).firstEra(), firstEra);
  }

  /** Notes a cluster in a shard's folder, if there is one, and it names none. */
  public synchronized void label(int shard, long firstEra) throws IOException {
    if (has(shard)) {
      of(shard).noteFirstEra(firstEra);
    }
  }

  /** Moves a folder of another cluster to where nothing reads it, not even a salvage. */
  public synchronized void setAsideIfForeign(int shard, long firstEra) throws IOException {
    if (isForeign(shard, firstEra)) {
      LOG.warn(
          "The folder of shard id {} is of another cluster, or from before a wipe. It is kept in {}",
          shard,
          moveInto(FOREIGN, shard));
    }
  }

  public void setAside(int shard) throws IOException {
    LOG.warn(
        "A folder of shard id {} that the ledger has gone on without is kept in {}",
        shard,
        moveInto(ASIDE, shard));
  }

  private synchronized Path moveInto(String name, int shard) throws IOException {
    Path aside = Folders.create(root.resolve(name));
    Path target =
        Stream.iterate(1, number -> number + 1)
            .map(number -> aside.resolve(PREFIX + shard + "." + number))
            .filter(path -> !Files.exists(path))
            .findFirst()
            .orElseThrow();
    try {
      DurableFiles.move(of(shard).path(), target);
    } finally {
      changed(shard);
    }
    return target;
  }

  public void delete(int shard) throws IOException {
    Folders.delete(rewound(shard));
    Folders.delete(of(shard).path());
    changed(shard);
  }

  public void deleteObsoleteFiles() throws IOException {
    for (String name : OBSOLETE) {
      Folders.delete(root.resolve(name));
    }
  }
}

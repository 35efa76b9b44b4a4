package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches from peers the retained changes that a replica has not applied itself, or has lost: the
 * newest first, while there is room. It works in the background, so that a long log delays no
 * repair.
 */
final class ChangeBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeBackfill.class);
  private static final long FIRST_REST_MILLIS = 1_000;
  private static final long LAST_REST_MILLIS = 600_000;
  private static final int LENDER_TRIES = 5;

  /** A node, and the shard there: this one, or the one that it was split from. */
  private record Source(String node, int shard) {}

  private final ChangeLog log;
  private final int shard;
  private final long history;
  private final PeerFiles peers;
  private final Executor threads;

  /** Those whose data was copied, and how many more tries each gets. They may be about to go. */
  private final Map<Source, Integer> lenders = new ConcurrentHashMap<>();

  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);

  /**
   * Whether a commit may be here without its files, which no gap shows: one peer may have given it
   * and another have them, or they were lost before the start.
   */
  private volatile boolean mayLackFiles;

  private long restMillis = FIRST_REST_MILLIS;
  private long dueMillis = Long.MIN_VALUE;

  ChangeBackfill(ChangeLog log, int shard, long history, PeerFiles peers, Executor threads) {
    this.log = log;
    this.shard = shard;
    this.history = history;
    this.peers = peers;
    this.threads = threads;
    mayLackFiles = !log.beganEmpty();
  }

  /** Hears that the shard's data has been replaced with a node's. */
  void copied(String node, int source) {
    lenders.put(new Source(node, source), LENDER_TRIES);
    hurry();
  }

  /** Whether changes may still come from a node whose data was copied. */
  boolean awaitsLender() {
    return !lenders.isEmpty();
  }

  synchronized void hurry() {
    restMillis = FIRST_REST_MILLIS;
    dueMillis = Long.MIN_VALUE;
  }

  /** Starts a pass if one is due, and gives the latest. It does not block. */
  synchronized CompletableFuture<Void> advance(List<String> nodes, long applied) {
    long now = Timers.SYSTEM.nowMillis();
    if (pass.isDone() && now >= dueMillis) {
      dueMillis = now + restMillis;
      restMillis = Math.min(LAST_REST_MILLIS, 2 * restMillis);
      pass = Blocking.run(threads, () -> run(nodes, applied));
    }
    return pass;
  }

  private void run(List<String> nodes, long applied) {
    for (Source lender : List.copyOf(lenders.keySet())) {
      boolean whole =
          fetch(lender, applied, request -> peers.ask(lender.node, lender.shard, request));
      lenders.computeIfPresent(lender, (_, tries) -> whole || tries == 1 ? null : tries - 1);
    }
    for (String node : nodes) {
      if (!peers.isSelf(node)) {
        fetch(new Source(node, shard), applied, request -> peers.askBriefly(node, shard, request));
      }
    }
  }

  /** Returns whether nothing more is to be had there. */
  private boolean fetch(Source source, long applied, Function<ReplicaRequest, byte[]> lister) {
    boolean whole = true;
    try {
      long missing = log.lastMissing(applied);
      if (missing == 0 && !mayLackFiles) {
        return true;
      }
      List<ChangeFiles> offered =
          new ArrayList<>(
              ChangeFiles.decode(
                  lister.apply(new ReplicaRequest.ListChangeFiles(history, missing))));
      // A commit comes after its files, so a pass that is cut off leaves a gap that shows.
      offered.sort(Comparator.comparingLong(ChangeFiles::start).reversed());
      long unfitting = 0;
      for (ChangeFiles each : offered) {
        try {
          if (each.version() > unfitting && log.lacks(each, applied) && !fetch(source, each)) {
            unfitting = each.version();
          }
        } catch (HindsightException failure) {
          if (failure.code() != ErrorCode.CORRUPT) {
            throw failure;
          }
          whole = false;
        }
      }
      return whole;
    } catch (IOException | HindsightException failure) {
      LOG.debug("shard {} gets no changes from {}: {}", shard, source.node, failure.getMessage());
      return false;
    }
  }

  /** Returns false if there is no room for it. */
  private boolean fetch(Source source, ChangeFiles wanted) throws IOException {
    Map<String, Path> local = new HashMap<>();
    wanted
        .files()
        .keySet()
        .forEach(name -> findHere(source, name).ifPresent(path -> local.put(name, path)));
    if (!log.hasRoomFor(
        wanted.files().entrySet().stream()
            .filter(file -> !local.containsKey(file.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum())) {
      return false;
    }
    Path incoming = log.folder().resolve("incoming");
    try {
      Folders.delete(incoming);
      for (Map.Entry<String, Long> file : wanted.files().entrySet()) {
        Path target = incoming.resolve(file.getKey());
        Folders.create(requireNonNull(target.getParent()));
        Path same = local.get(file.getKey());
        if (same != null) {
          Files.createLink(target, same);
        } else {
          peers.download(
              source.node,
              source.shard,
              offset -> new ReplicaRequest.ReadChangeFile(history, file.getKey(), offset),
              file.getValue(),
              target);
          Folders.sync(target);
        }
      }
      Path copy = incoming.resolve(wanted.name());
      Files.setLastModifiedTime(
          copy, FileTime.fromMillis(System.currentTimeMillis() - wanted.ageMillis()));
      Folders.sync(copy);
      log.adopt(wanted, copy);
      mayLackFiles = true;
      return true;
    } finally {
      Folders.delete(incoming);
    }
  }

  /** A parent's file on this node, or a segment that came with a kept state. Its name is unique. */
  private Optional<Path> findHere(Source source, String name) {
    Path own = requireNonNull(log.folder().getParent());
    if (peers.isSelf(source.node)) {
      Path parent = new ShardFolders(requireNonNull(own.getParent())).of(source.shard).path();
      return Optional.of(ChangeLog.folderIn(parent, history).resolve(name));
    }
    return !name.endsWith(".segment")
        ? Optional.empty()
        : SharedDisk.children(own.resolve(KeptStates.FOLDER))
            .map(state -> state.resolve(name.substring(name.indexOf('/') + 1)))
            .filter(Files::exists)
            .findAny();
  }
}

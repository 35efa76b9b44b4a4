package dev.hindsight.replica.folder;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of bulk loads, as {@code LOAD/NUMBER}. A file gets that name only once it is whole,
 * checked and synced, and never changes after that. Methods are for any thread, and may block.
 *
 * <p>A load's files stay while a write pins them. Otherwise they stay for a while after their last
 * use, for the load's commit and for peers that missed them. Losing those costs only time, so those
 * of a load that has been applied go sooner on a short disk. The empty file {@code applied} marks
 * such a load.
 */
public final class StagedSegments {
  private static final Logger LOG = LoggerFactory.getLogger(StagedSegments.class);
  public static final String FOLDER = "loads";
  private static final String APPLIED = "applied";
  private static final long LEASE_MILLIS = 120_000;

  /** Finished loads stay while all that passes takes no more than half as much as is free. */
  private static final int FREE_PER_PASSING_BYTE = 2;

  /** Below such a part of the free room, files are not worth a look at all other shards. */
  private static final int FREE_PER_TRIFLE = 1024;

  private final Path folder;
  private final int shard;
  private final PeerFiles peers;
  private final Map<Long, Long> expiryByLoad = new ConcurrentHashMap<>();
  private final Map<WriteId, List<SegmentFile>> pins = new ConcurrentHashMap<>();
  private final Set<SegmentFile> checked = ConcurrentHashMap.newKeySet();
  private final Set<Long> committed = ConcurrentHashMap.newKeySet();

  /** Held while fetching, so that a file is fetched once, and while deleting. */
  private final Lock upkeep = new ReentrantLock();

  public StagedSegments(Path folder, int shard, PeerFiles peers) throws IOException {
    this.folder = Folders.create(folder);
    this.shard = shard;
    this.peers = peers;
    for (Path load : Folders.list(folder)) {
      String name = load.getFileName().toString();
      if (name.matches("[0-9a-f]{16}")) {
        keep(HexFormat.fromHexDigitsToLong(name), true);
      }
    }
  }

  public Path path(SegmentFile file) {
    return folderOf(file.load()).resolve(Integer.toString(file.number()));
  }

  private Path folderOf(long load) {
    return folder.resolve(HexFormat.of().toHexDigits(load));
  }

  /** Renews or ends a load's lease. It does not block. */
  public void keep(long load, boolean wanted) {
    expiryByLoad.put(load, LoopClock.CALLERS.nowMillis() + (wanted ? LEASE_MILLIS : 0));
  }

  /** It does not block. */
  public void pin(WriteId id, List<SegmentFile> files) {
    pins.put(id, files);
  }

  /** It does not block. */
  public void unpin(WriteId id) {
    pins.remove(id);
  }

  public void receive(ReplicaRequest.Upload upload) throws IOException {
    SegmentFile file = upload.file();
    keep(file.load(), true);
    if (checked.contains(file)) {
      return;
    }
    Path part = Folders.create(folderOf(file.load())).resolve(file.number() + ".upload");
    try (FileChannel channel =
        FileChannel.open(part, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      Folders.write(channel, upload.chunk(), upload.offset());
    }
    if (upload.offset() + upload.chunk().length >= file.length()) {
      shelve(file, part);
    }
  }

  /** Hears that these have been applied. It does not block. */
  public void committed(List<SegmentFile> files) {
    files.forEach(file -> committed.add(file.load()));
  }

  /** The folders of the finished loads in any shard's folder. */
  static Stream<Path> finishedIn(Path shard) {
    return SharedDisk.children(shard.resolve(FOLDER))
        .filter(load -> Files.exists(load.resolve(APPLIED)));
  }

  /** Marks the loads that have been applied, and ends their leases if the disk is short. */
  public void noteFinished(LongSupplier freeBytes) {
    List<Long> finished = List.copyOf(committed);
    for (long load : finished) {
      try {
        folderOf(load).resolve(APPLIED).toFile().createNewFile();
      } catch (IOException full) {
        keep(load, false);
      }
    }
    long own = SharedDisk.exclusiveBytes(finished.stream().map(this::folderOf));
    if (own > 0
        && own > freeBytes.getAsLong() / FREE_PER_TRIFLE
        && new SharedDisk(folder.resolve("..")).passingBytes()
            > freeBytes.getAsLong() / FREE_PER_PASSING_BYTE) {
      finished.forEach(load -> keep(load, false));
    }
  }

  /** The size of the loads that may yet commit. */
  public long pendingBytes() {
    return expiryByLoad.keySet().stream()
        .filter(load -> !committed.contains(load))
        .map(this::folderOf)
        .filter(load -> Files.notExists(load.resolve(APPLIED)))
        .flatMap(SharedDisk::children)
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /** Lists for a peer the files of the loads that may yet commit. */
  public byte[] uploads() throws IOException {
    List<SegmentFile> files = new ArrayList<>();
    for (Map.Entry<Long, Long> lease : Map.copyOf(expiryByLoad).entrySet()) {
      long load = lease.getKey();
      if (lease.getValue() > LoopClock.CALLERS.nowMillis()
          && !committed.contains(load)
          && Files.exists(folderOf(load))) {
        for (Path file : Folders.list(folderOf(load))) {
          String name = file.getFileName().toString();
          if (name.matches("\\d{1,9}")) {
            files.add(SegmentFile.sound(load, Integer.parseInt(name), Files.size(file)));
          }
        }
      }
    }
    return new Encoder().list(files, (out, file) -> file.encode(out)).toBytes();
  }

  /**
   * Fetches the peers' {@link #uploads}, for a replica that is new or was emptied. Its peers may be
   * the next to go, and a gateway need not have kept what it sent. A failure costs at most a load.
   */
  public void inherit(List<String> nodes) {
    List<SegmentFile> files =
        peers.askAll(nodes, shard, new ReplicaRequest.ListUploads()).stream()
            .flatMap(answer -> new Decoder(answer).list(SegmentFile::decode).stream())
            .distinct()
            .toList();
    for (List<SegmentFile> load :
        files.stream().collect(Collectors.groupingBy(SegmentFile::load)).values()) {
      try {
        obtain(load, nodes);
      } catch (IOException | HindsightException failure) {
        LOG.warn("shard id {} lacks files of a running load: {}", shard, failure.getMessage());
      }
    }
  }

  /** Makes sure that pinned files are here and sound. It fails as {@code NOT_FOUND} otherwise. */
  public void obtain(List<SegmentFile> files, List<String> nodes) throws IOException {
    files.forEach(file -> keep(file.load(), true));
    if (hasChecked(files)) {
      return;
    }
    upkeep.lock();
    try {
      List<String> sources = new ArrayList<>(nodes);
      for (SegmentFile file : files) {
        if (!checked.contains(file)) {
          if (matches(file, path(file))) {
            checked.add(file);
          } else {
            fetch(file, sources);
          }
        }
      }
    } finally {
      upkeep.unlock();
    }
  }

  /** It does not wait for another load's files to be fetched. */
  private synchronized boolean hasChecked(List<SegmentFile> files) {
    return checked.containsAll(files);
  }

  private synchronized boolean forgetUnlessPinned(long load) {
    if (pins.values().stream().flatMap(List::stream).anyMatch(file -> file.load() == load)) {
      return false;
    }
    checked.removeIf(file -> file.load() == load);
    return true;
  }

  private void fetch(SegmentFile file, List<String> sources) throws IOException {
    Path part = Folders.create(folderOf(file.load())).resolve(file.number() + ".fetch");
    String last = "it has no peer";
    for (int left = sources.size(); left > 0; left--) {
      try {
        Files.deleteIfExists(part);
        peers.download(
            sources.getFirst(),
            shard,
            offset -> new ReplicaRequest.ReadSegment(file, offset),
            file.length(),
            part);
        shelve(file, part);
        return;
      } catch (HindsightException failure) {
        last = failure.getMessage();
        Collections.rotate(sources, -1);
      }
    }
    throw new HindsightException(ErrorCode.NOT_FOUND, "a replica lacks a load's segment: " + last);
  }

  private void shelve(SegmentFile file, Path part) throws IOException {
    if (!matches(file, part)) {
      Files.deleteIfExists(part);
      throw new HindsightException(ErrorCode.NOT_READY, "a segment arrived damaged or in part");
    }
    DurableFiles.publish(part, path(file));
    checked.add(file);
  }

  private static boolean matches(SegmentFile file, Path path) throws IOException {
    return Files.exists(path) && SegmentFile.of(file.load(), file.number(), path).equals(file);
  }

  public byte[] read(SegmentFile file, long offset) throws IOException {
    byte[] chunk = SegmentFile.readChunk(path(file), offset, SegmentFile.CHUNK_BYTES);
    keep(file.load(), true);
    return chunk;
  }

  /** Deletes the loads that nobody needs, each after a step that makes applied ones durable. */
  public void sweep(Blocking.Step flush) throws IOException {
    if (expiryByLoad.isEmpty() || !upkeep.tryLock()) {
      return;
    }
    try {
      for (Map.Entry<Long, Long> lease : Map.copyOf(expiryByLoad).entrySet()) {
        long load = lease.getKey();
        if (lease.getValue() <= LoopClock.CALLERS.nowMillis() && forgetUnlessPinned(load)) {
          flush.run();
          Folders.delete(folderOf(load));
          committed.remove(load);
          expiryByLoad.remove(load, lease.getValue());
        }
      }
    } finally {
      upkeep.unlock();
    }
  }
}

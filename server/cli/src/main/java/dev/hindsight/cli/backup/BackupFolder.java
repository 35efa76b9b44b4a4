package dev.hindsight.cli.backup;

import dev.hindsight.core.Folders;
import dev.hindsight.node.config.Usage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Chain}s of one cluster. The first is the folder itself, and each gap or {@link
 * SyntheticBase} begins another in {@code base-2}, {@code base-3} and so on.
 */
final class BackupFolder {
  private static final String LOCK = "lock";

  private static final String BASE = "base-";

  /** This empty file takes a chain out of the backup in one step, before its files go. */
  private static final String EXPIRED = "expired";

  /** The writer's two threads both change the {@link Contents}. */
  private static final Object LISTING = new Object();

  private final Path folder;
  private final Map<Path, Known> known = new HashMap<>();

  /** The sums tell it from a later backup that has taken its place. */
  private record Known(String sums, Chain chain) {}

  BackupFolder(Path folder) {
    this.folder = folder;
  }

  /** By number, finished or not. */
  private NavigableMap<Integer, Path> places() throws IOException {
    Usage.require(Files.isDirectory(folder), folder + " is not a folder");
    NavigableMap<Integer, Path> places = new TreeMap<>(Map.of(1, folder));
    for (Path child : Folders.list(folder)) {
      String name = String.valueOf(child.getFileName());
      if (name.matches(BASE + "[1-9]\\d{0,8}")) {
        places.put(Integer.parseInt(name.substring(BASE.length())), child);
      }
    }
    return places;
  }

  /** One that has changes was finished once, whatever it has lost since. */
  private static boolean wasFinished(Path place) {
    // The mark goes last, so it is looked for first.
    return !isExpired(place)
        && (Files.exists(place.resolve(Backup.SUMS)) || Files.exists(Chain.changesIn(place)));
  }

  private static boolean isExpired(Path place) {
    return Files.exists(place.resolve(EXPIRED));
  }

  boolean isNew() throws IOException {
    return places().values().stream().noneMatch(BackupFolder::wasFinished);
  }

  /** The newest first. It refuses a folder that has none. */
  List<Path> finished() throws IOException {
    List<Path> finished =
        places().descendingMap().values().stream().filter(BackupFolder::wasFinished).toList();
    if (finished.isEmpty()) {
      throw new Damaged(folder + " is not a finished backup: it has no " + Backup.SUMS, -1);
    }
    known.keySet().retainAll(finished);
    return finished;
  }

  /** Those whose manifest is whole, the newest first, each read only when it is reached. */
  Iterable<Chain> chains() throws IOException {
    return chainsIn(finished());
  }

  /** The same without those that have been added since one was the newest. */
  Iterable<Chain> chainsUpTo(Chain last) throws IOException {
    return chainsIn(finished().stream().dropWhile(place -> !place.equals(last.folder())).toList());
  }

  private Iterable<Chain> chainsIn(List<Path> places) {
    return () -> places.stream().flatMap(this::unlessDamaged).iterator();
  }

  private Stream<Chain> unlessDamaged(Path place) {
    try {
      return Stream.of(Uncheck.get(() -> chainIn(place)));
    } catch (Damaged _) {
      return Stream.empty();
    }
  }

  Chain chainIn(Path place) throws IOException {
    String sums = Backup.sums(place);
    Known last = known.get(place);
    if (last == null || !last.sums.equals(sums)) {
      last = new Known(sums, new Chain(place, Backup.read(place)));
      known.put(place, last);
    }
    return last.chain;
  }

  /** No earlier one stands in for it, if it is damaged. */
  Chain newest() throws IOException {
    return chainIn(finished().getFirst());
  }

  /** The newest, which must be one that changes can be added to. */
  Chain growing() throws IOException {
    Chain newest = newest();
    Usage.require(
        !newest.base().eras().isEmpty(),
        folder + " is a backup of an earlier release, which cannot grow; give a new folder");
    return newest;
  }

  /** The eras in its manifests and heads, as far as those are whole. */
  Map<Long, Long> eras() throws IOException {
    Map<Long, Long> eras = new HashMap<>();
    for (Path place : finished()) {
      unlessDamaged(place).forEach(chain -> eras.putAll(chain.base().eras()));
      eras.putAll(erasOfHeadIn(place));
    }
    return eras;
  }

  private static Map<Long, Long> erasOfHeadIn(Path place) {
    try {
      return Head.read(Chain.headIn(place)).eras();
    } catch (IOException _) {
      return Map.of();
    }
  }

  /** What each chain spans, or how it is damaged, the oldest first. */
  List<String> spans() throws IOException {
    List<String> spans = new ArrayList<>();
    for (Path place : finished().reversed()) {
      try {
        spans.add(chainIn(place).span());
      } catch (Damaged damage) {
        spans.add("a damaged part (" + damage.getMessage() + ")");
      }
    }
    return spans;
  }

  /** Null if no whole chain has the store. A drop ends a chain, so none loses a store midway. */
  @Nullable Long lastVersionWith(String store) throws IOException {
    for (Chain chain : chains()) {
      if (endsWith(chain, store)) {
        return chain.head().through();
      }
    }
    return null;
  }

  private static boolean endsWith(Chain chain, String store) throws IOException {
    if (chain.base().graphs().containsKey(store)) {
      return chain.hasHead();
    }
    try (SavedVersion last = new SavedVersion(chain, chain.head().through(), Instant.MAX)) {
      return last.manifest().graphs().containsKey(store);
    } catch (Damaged _) {
      return false;
    }
  }

  /** Where the next base goes. An unfinished one may be there. */
  Path nextPlace() throws IOException {
    Map.Entry<Integer, Path> last = places().lastEntry();
    return wasFinished(last.getValue()) || isExpired(last.getValue())
        ? folder.resolve(BASE + (last.getKey() + 1))
        : last.getValue();
  }

  /** Where a chain is put together, out of readers' sight. */
  Path staging() {
    return folder.resolve("merging");
  }

  /** Makes that chain the newest, in one step, and gives its place. */
  Path adoptStaged() throws IOException {
    Path place = nextPlace();
    Folders.delete(place);
    Files.move(staging(), place, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
    listContents();
    return place;
  }

  ReadersLock readers() {
    return new ReadersLock(folder.resolve("readers"), folder.resolve(LOCK));
  }

  void expire(List<Path> places) throws IOException {
    NavigableMap<Integer, Path> expiring = places();
    expiring.values().retainAll(places);
    synchronized (LISTING) {
      contents().remove(expiring.keySet());
      for (Path place : places) {
        openPrivate(place.resolve(EXPIRED)).close();
        Folders.sync(place);
        known.remove(place);
      }
    }
  }

  /** Deletes the files of expired chains, and no others. It can be cut off and run again. */
  void deleteExpired() throws IOException {
    for (Path place : places().values()) {
      if (isExpired(place)) {
        Folders.delete(Chain.changesIn(place));
        for (String name : List.of(Backup.SUMS, Backup.MANIFEST, Backup.DATA)) {
          Files.deleteIfExists(place.resolve(name));
        }
        Folders.sync(place);
        Files.delete(place.resolve(EXPIRED));
        if (Folders.list(place).isEmpty()) {
          Files.delete(place);
        }
      }
    }
  }

  /** How much of an unfinished base has been written. */
  long bytesOfNextBase() throws IOException {
    return Files.isDirectory(folder) ? nextPlace().resolve(Backup.DATA).toFile().length() : 0;
  }

  /** For the writer, once the newest chain is up to date. */
  void listContents() throws IOException {
    synchronized (LISTING) {
      contents().add(finished());
    }
  }

  Contents contents() {
    return new Contents(folder);
  }

  /** Null for a backup that is not known to have had one. */
  @Nullable Origin origin() throws IOException {
    contents().requireOrigin();
    return Origin.read(folder);
  }

  /** For the writer, which makes a new one. */
  @Nullable Origin originUnlessLost() {
    try {
      return Origin.read(folder);
    } catch (Damaged _) {
      return null;
    }
  }

  /** Says what a backup without an origin lacks. Nothing else shows whether it once had one. */
  void tellIfWithoutOrigin() throws IOException {
    if (origin() == null) {
      System.err.printf(
          "%s has no file '%s', so it gives no --no-copy, --schema, sources or named queries. Only a backup of release 0.4.0 or before is whole without it.%n",
          folder, Origin.NAME);
    }
  }

  /** Null if it is damaged, or of a release whose backups could not grow. */
  @Nullable Head newestHeadIfWhole() throws IOException {
    try {
      Head head = newest().head();
      return head.eras().isEmpty() ? null : head;
    } catch (Damaged _) {
      return null;
    }
  }

  /** Throws {@link Damaged} if it is seen to have lost its origin, a chain or a chain's changes. */
  void requireAllParts() throws IOException {
    contents().requireAll();
    if (contents().exists()) {
      return;
    }
    // Chains are numbered in turn, and a backup that is trimmed loses its first ones.
    NavigableMap<Integer, Path> places = places();
    places.values().retainAll(finished());
    for (int number : places.headMap(places.lastKey()).keySet()) {
      if (!places.containsKey(number + 1)) {
        throw new Damaged(folder + " lacks " + BASE + (number + 1), -1);
      }
    }
  }

  void note(Origin origin) throws IOException {
    origin.write(folder);
  }

  /** Makes the caller its one writer, until that closes the result or dies. */
  Closeable lock() throws IOException {
    Path file = Folders.create(folder).resolve(LOCK);
    if (isNew()) {
      Usage.require(
          Folders.list(folder).isEmpty() || Files.exists(file),
          folder + " is not empty, and is no backup");
    } else if (unlessDamaged(finished().getFirst()).findAny().isPresent()) {
      growing();
    }
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // The other is in this process.
    }
    channel.close();
    throw Usage.error("another backup is writing to " + folder);
  }

  /** Opens a file for writing. If it is new, only its owner can read it. */
  static FileChannel openPrivate(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}

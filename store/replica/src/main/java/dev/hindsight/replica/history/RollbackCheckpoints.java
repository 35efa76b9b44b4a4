package dev.hindsight.replica.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.BorrowedFiles;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.storage.Checkpoint;
import dev.hindsight.storage.DiskReserve;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.writer.protocol.BulkMark;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard as it was before each of its last few bulk writes. Each is a folder {@code FROM-TO},
 * named for the versions at which the shard was so, with hard links to its segments and a copy of
 * its manifest. Empty files in it mark the write's {@link Impact}. Methods block.
 */
public final class RollbackCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackCheckpoints.class);
  static final int MOST_REFUSALS = 5;
  private static final int MOST_KEPT = 5;

  /** Of each lesser {@link Impact}. They push out no state from before a write of a greater one. */
  public static final int MOST_LESSER = 20;

  /** The time that a state has for an {@link ImpactSurvey}, however many others follow it. */
  private static final Duration RATING = Duration.ofSeconds(20);

  private static final Duration LONGEST = Duration.ofDays(7);

  /** For a merge, or a load that fails, to give its room back. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /**
   * By folder, the bytes that only kept states hold. Together they leave at least as much room, for
   * loads, merges and serving copies.
   */
  private static final Map<Path, Long> OWN_BYTES = new ConcurrentHashMap<>();

  private static final String MANIFEST = FrozenSegments.MANIFEST;
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  /** The order in which states give way. */
  private static final Comparator<State> LEAST_FIRST =
      Comparator.<State, Boolean>comparing(state -> state.impact != Impact.MINOR)
          .thenComparing(state -> state.impact != Impact.SMALL);

  private record State(Path path, long from, long to, Impact impact) {
    @Override
    public String toString() {
      return from == to ? Long.toString(to) : from + " to " + to;
    }
  }

  /**
   * A state as a peer is told of it.
   *
   * @param age for how long it has been kept
   * @param files the place of each among the loan's files, by name
   */
  public record Lent(long from, long to, Duration age, Map<String, Integer> files) {
    void encode(Encoder out) {
      out.number(from).number(to).number(age.toSeconds());
      out.list(files.entrySet(), (_, file) -> out.string(file.getKey()).number(file.getValue()));
    }

    static Lent decode(Decoder in) {
      return new Lent(
          in.number(),
          in.number(),
          Duration.ofSeconds(in.number()),
          in.list(_ -> Map.entry(new Loans.Item(in.string(), 0).name(), in.natural())).stream()
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }
  }

  private final Path folder;
  private final SharedDisk sharedDisk;
  private final LongSupplier nanos;
  private final RunningAges ages;

  /** By its last version, how often a peer has answered that it cannot send a state. */
  private final Map<Long, Integer> refusals = new HashMap<>();

  private final Object adopting = new Object();

  /** The last version of the newest state that was dropped for its age or for room. */
  private long shedThrough = -1;

  /** When the states last fitted on the disk, and last left no severe shortage. */
  private long fittedNanos;

  private long spareNanos;

  public RollbackCheckpoints(Path folder) {
    this(folder, Time::nanos);
  }

  RollbackCheckpoints(Path folder, LongSupplier nanos) {
    ages = new RunningAges(nanos);
    this.folder = folder;
    sharedDisk = new SharedDisk(this.folder.resolve(".."));
    this.nanos = nanos;
    fittedNanos = nanos.getAsLong();
    spareNanos = fittedNanos;
  }

  /** Whether a store's next change, which clears these graphs, is part of a bulk write. */
  static boolean isDue(ShardStore store, List<Term> cleared, BulkMark mark) {
    if (mark.leastCleared() == 0 || mark.equals(BulkMark.NEVER)) {
      return mark.leastCleared() == 0;
    }
    int least = Math.toIntExact(mark.leastCleared());
    try (ShardView view = store.view(store.appliedVersion())) {
      return QuadScan.seek(view, cleared).next(null, null, null, null, 0, least) == least;
    }
  }

  /** Keeps a store as it is, just before a commit. A failure only means that it is not kept. */
  synchronized void keep(ShardStore store, long commit) {
    Path draft = folder.resolve("draft");
    Path kept = folder.resolve(store.appliedVersion() + "-" + (commit - 1));
    try {
      if (Files.notExists(kept)) {
        Folders.delete(draft);
        Folders.create(folder);
        link(store, Files.createDirectory(draft));
        Files.createFile(draft.resolve(Impact.UNSURE.mark()));
        DurableFiles.publish(draft, kept);
      }
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      LOG.warn("The state before version {} is not kept: {}", commit, failure.getMessage());
    }
  }

  /** Notes what {@link Impact#measure} gave for a commit. That may be enough to rate it. */
  synchronized void measured(long commit, List<String> marks) throws IOException {
    for (State state : states()) {
      if (state.to == commit - 1) {
        for (String mark : marks) {
          Files.write(state.path.resolve(mark), new byte[0]);
        }
      }
    }
    rate(commit, Impact.ofCounts(Set.copyOf(marks)));
  }

  /** By the commit that followed it, the names of each state's marks. */
  public synchronized Map<Long, Set<String>> marks() throws IOException {
    Map<Long, Set<String>> marks = new HashMap<>();
    for (State state : states()) {
      marks.put(
          state.to + 1,
          Folders.list(state.path).stream()
              .filter(file -> !FrozenSegments.isSegment(file) && !file.endsWith(MANIFEST))
              .map(file -> file.toFile().getName())
              .collect(Collectors.toSet()));
    }
    return marks;
  }

  /** Notes what a commit was found to have changed. A power cut may undo that, which is safe. */
  synchronized void rate(long commit, Impact impact) throws IOException {
    for (State state : states()) {
      if (state.to == commit - 1 && state.impact == Impact.UNSURE) {
        Path mark = state.path.resolve(Impact.UNSURE.mark());
        if (impact == Impact.BULK) {
          Files.delete(mark);
        } else {
          Files.move(mark, mark.resolveSibling(impact.mark()));
        }
      }
    }
  }

  /** Gives a folder links to a store's segments, and a copy of its manifest. */
  static void link(ShardStore store, Path into) throws IOException {
    try (Checkpoint checkpoint = store.checkpoint()) {
      link(checkpoint.files(), into);
      Files.write(into.resolve(MANIFEST), checkpoint.manifest());
    }
  }

  private static void link(List<Path> files, Path into) throws IOException {
    for (Path file : files) {
      Files.createLink(into.resolve(file.getFileName()), file);
    }
  }

  /** Describes the states, the newest first, and adds to a loan's files those that it lacks. */
  synchronized List<Lent> lend(List<Path> files) throws IOException {
    Map<Object, Integer> places = new HashMap<>();
    for (int place = 0; place < files.size(); place++) {
      places.put(Files.getAttribute(files.get(place), "fileKey"), place);
    }
    List<Lent> lent = new ArrayList<>();
    for (State state : states().reversed()) {
      Map<String, Integer> own = new HashMap<>();
      for (Path file : Folders.list(state.path)) {
        Object identity =
            FrozenSegments.isSegment(file) ? Files.getAttribute(file, "fileKey") : file;
        int place = places.computeIfAbsent(identity, _ -> files.size());
        if (place == files.size()) {
          files.add(file);
        }
        own.put(file.getFileName().toString(), place);
      }
      lent.add(new Lent(state.from, state.to, ages.of(state.path), own));
    }
    return lent;
  }

  /** Asks a peer for a chunk of one of the files that it has listed. */
  static ReplicaRequest requestFor(Loans.Item file, long offset) {
    String state = new File(file.path()).getParentFile().getName();
    return new ReplicaRequest.ReadStateFile(state, file.name(), offset);
  }

  /** Answers that from a shard's folder, which need not be open. */
  public static byte[] read(Path shardFolder, ReplicaRequest.ReadStateFile request)
      throws IOException {
    if (!NAME.matcher(request.state()).matches()) {
      throw Decoder.malformed("a kept state is called '" + request.state() + "'");
    }
    Path state = shardFolder.resolve(FolderLayout.ROLLBACK_STATES).resolve(request.state());
    return SegmentFile.readChunk(
        state.resolve(new Loans.Item(request.file(), 0).name()),
        request.offset(),
        SegmentFile.CHUNK_BYTES);
  }

  /** Whether a peer's state is missing here, is worth fetching, and would not be dropped again. */
  synchronized boolean wants(Lent lent) {
    State state =
        new State(pathOf(lent), lent.from, lent.to, Impact.marked(lent.files::containsKey));
    return state.impact != Impact.MINOR
        && state.to > shedThrough
        && lent.age.compareTo(LONGEST) < 0
        && Files.notExists(state.path)
        && !isSurplus(state, states());
  }

  private Path pathOf(Lent state) {
    return folder.resolve(state.from + "-" + state.to);
  }

  /**
   * Takes over a peer's state, unless it is here, or this disk has no room for it. A damaged one
   * fails as {@code CORRUPT}.
   */
  void adopt(Lent state, BorrowedFiles files) throws IOException {
    Path draft = folder.resolve("incoming");
    Path kept = pathOf(state);
    synchronized (adopting) {
      if (Files.exists(kept)) {
        return;
      }
      if (files.missingBytes(state.files.values())
          > Folders.create(folder).toFile().getUsableSpace() / 2) {
        LOG.warn(
            "A peer's state at version {} is not kept: the disk has too little room", state.to);
        return;
      }
      try {
        Folders.delete(draft);
        Files.createDirectory(draft);
        for (Map.Entry<String, Integer> file : state.files.entrySet()) {
          Path copy = draft.resolve(file.getKey());
          if (files.fetch(copy, file.getValue()) && FrozenSegments.isSegment(copy)) {
            FrozenSegments.check(copy);
          }
        }
        FrozenSegments.check(draft.resolve(MANIFEST));
        DurableFiles.publish(draft, kept);
      } finally {
        Folders.delete(draft);
      }
    }
    synchronized (this) {
      ages.set(kept, state.age);
    }
    state.files.forEach((name, file) -> files.found(file, kept.resolve(name)));
  }

  /**
   * Takes over a peer's state during a copy of the data. A broken transfer is thrown, to be tried
   * again. Anything else is left to the {@link HistoryBackfill}, which also asks other peers.
   */
  public void adoptWithData(Lent state, BorrowedFiles files) {
    try {
      adopt(state, files);
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      if (failure instanceof HindsightException ofPeer && mayPass(ofPeer, state)) {
        throw ofPeer;
      }
      LOG.warn("A peer's state at version {} was not copied: {}", state.to, failure.getMessage());
    }
  }

  /** A file that its lender can never read must not keep a replica out. */
  private synchronized boolean mayPass(HindsightException failure, Lent state) {
    return failure.code() == ErrorCode.NODE_UNREACHABLE
        || (failure.code() != ErrorCode.CORRUPT
            && refusals.merge(state.to, 1, Integer::sum) < MOST_REFUSALS);
  }

  /** Makes a folder that opens as the store at a version, and says whether that is kept. */
  public boolean install(long version, Path into) throws IOException {
    byte[] manifest;
    synchronized (this) {
      State state =
          states().stream()
              .filter(each -> each.from <= version && version <= each.to)
              .findAny()
              .orElse(null);
      if (state == null) {
        return false;
      }
      manifest = Files.readAllBytes(state.path.resolve(MANIFEST));
      link(
          Folders.list(state.path).stream().filter(file -> !file.endsWith(MANIFEST)).toList(),
          Files.createDirectories(into));
    }
    ShardStore.install(into, manifest);
    return true;
  }

  List<Path> folders() {
    return states().stream().map(State::path).toList();
  }

  /** Deletes the states that have a damaged file, or lack it, and says whether there were any. */
  synchronized boolean discardHoldersOf(Path damaged) throws IOException {
    List<State> holders = new ArrayList<>();
    for (State state : states()) {
      Path own = state.path.resolve(damaged.getFileName());
      if (own.equals(damaged)
          || (Files.exists(own) && Files.exists(damaged) && Files.isSameFile(own, damaged))) {
        holders.add(state);
      }
    }
    for (State state : holders) {
      delete(state);
    }
    return !holders.isEmpty();
  }

  /** The versions, for a message. */
  public synchronized String describe() {
    List<State> states = states();
    return states.isEmpty()
        ? "none"
        : states.stream().map(State::toString).collect(Collectors.joining(", "));
  }

  /** Deletes the states that are past a limit. */
  void maintain() throws IOException {
    File disk = folder.toFile();
    maintain(disk::getUsableSpace, disk.getTotalSpace());
  }

  public void maintain(LongSupplier freeBytes, long diskBytes) throws IOException {
    maintain(freeBytes, diskBytes, () -> sharedDisk.assuredBytes(diskBytes));
  }

  synchronized void maintain(LongSupplier freeBytes, long diskBytes, LongSupplier assuredBytes)
      throws IOException {
    List<State> all = states();
    List<State> states = new ArrayList<>();
    for (State state : all) {
      boolean awaitsRating =
          state.impact == Impact.UNSURE && ages.of(state.path).compareTo(RATING) < 0;
      if (!awaitsRating && isSurplus(state, all)) {
        delete(state);
      } else if (ages.of(state.path).compareTo(LONGEST) > 0) {
        shed(state);
      } else {
        states.add(state);
      }
    }
    OWN_BYTES.remove(folder);
    long now = nanos.getAsLong();
    if (states.isEmpty()) {
      fittedNanos = now;
      spareNanos = now;
    }
    states.sort(LEAST_FIRST);
    while (!states.isEmpty()
        && crowd(states, freeBytes.getAsLong(), diskBytes)
        && (states.getFirst().impact == Impact.MINOR
            || takeMoreThan(assuredBytes.getAsLong(), states))) {
      shed(states.removeFirst());
    }
  }

  /**
   * Drops the oldest states while a test holds of their own bytes. Call it after {@link #maintain}.
   */
  synchronized void shedWhile(LongPredicate tooMany) throws IOException {
    List<State> states = states();
    states.sort(LEAST_FIRST);
    // The bytes are not counted while half of the disk is free.
    while (tooMany.test(OWN_BYTES.getOrDefault(folder, 0L)) && !states.isEmpty()) {
      LOG.warn(
          "The state at version {} gives way to changes that a backup needs", states.getFirst());
      shed(states.removeFirst());
      OWN_BYTES.put(folder, ownBytes(states));
    }
  }

  private static boolean isSurplus(State state, List<State> all) {
    List<Impact> later =
        all.stream().filter(other -> other.to > state.to).map(State::impact).toList();
    return Collections.frequency(later, Impact.BULK) >= MOST_KEPT
        || Collections.frequency(later, state.impact) >= MOST_LESSER;
  }

  /** Deletes a state so that it is not fetched again. */
  private void shed(State state) throws IOException {
    if (state.impact != Impact.MINOR) {
      shedThrough = Math.max(shedThrough, state.to);
    }
    delete(state);
  }

  private void delete(State state) throws IOException {
    OWN_BYTES.remove(folder);
    Folders.delete(state.path);
    ages.forget(state.path);
  }

  /**
   * Whether states must give way. Free room alone proves no shortage, since nodes that are not seen
   * here may hold old versions, which they would give up. Each of those is cut back, within {@link
   * DiskReserve#YIELDING}, to a quarter of what is free beyond the reserve. So that counts twice.
   */
  private boolean crowd(List<State> states, long freeBytes, long diskBytes) {
    long now = nanos.getAsLong();
    if (freeBytes >= diskBytes / 2 || !takeMoreThan(freeBytes, states)) {
      fittedNanos = now;
      spareNanos = now;
      return false;
    }
    SharedDisk seen = new SharedDisk(folder.resolve(".."));
    long besideData = diskBytes - seen.lastingBytes();
    long spare = freeBytes - DiskReserve.bytes(diskBytes);
    long room = Math.min(besideData, freeBytes + seen.passingBytes() + Math.max(0, spare));
    if (!takeMoreThan(room, states)) {
      fittedNanos = now;
    }
    if (spare >= 0 && !takeMoreThan(2 * room, states)) {
      spareNanos = now;
    }
    return now - fittedNanos >= PATIENCE.toNanos()
        || now - spareNanos > DiskReserve.YIELDING.toNanos()
        || takeMoreThan(2 * besideData, states);
  }

  /** Whether these hold bytes of their own, and all shards' kept states more than so many. */
  private boolean takeMoreThan(long bytes, List<State> states) {
    if (!OWN_BYTES.containsKey(folder)) {
      OWN_BYTES.put(folder, ownBytes(states));
      OWN_BYTES.keySet().removeIf(Files::notExists);
    }
    return OWN_BYTES.getOrDefault(folder, 0L) > 0
        && OWN_BYTES.values().stream().mapToLong(Long::longValue).sum() > bytes;
  }

  private static long ownBytes(List<State> states) {
    return SharedDisk.exclusiveBytes(states.stream().map(State::path))
        - states.stream().mapToLong(state -> state.path.resolve(MANIFEST).toFile().length()).sum();
  }

  /** The oldest first. */
  private List<State> states() {
    List<State> states = new ArrayList<>();
    for (Path path : SharedDisk.children(folder).toList()) {
      Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        states.add(
            new State(
                path,
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                Impact.marked(mark -> Files.exists(path.resolve(mark)))));
      }
    }
    states.sort(Comparator.comparingLong(State::to));
    return states;
  }
}

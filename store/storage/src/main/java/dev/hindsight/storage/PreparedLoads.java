package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import dev.hindsight.quads.ShardChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The segments of changes that are yet to be applied: linked into the shard's folder, open, and
 * numbered with its other layers. Flushes and merges keep that numbering current, so applying them
 * takes no time, whatever happens in between. For any thread; methods block.
 */
final class PreparedLoads {
  /** A change's segments. The timeline holds them. */
  record Load(List<Segment> subtracted, List<Segment> added) {
    static final Load NONE = new Load(List.of(), List.of());

    List<Segment> segments() {
      return Stream.concat(subtracted.stream(), added.stream()).toList();
    }
  }

  private record Key(List<Path> subtracted, List<Path> added) {
    Key(ShardChange change) {
      this(change.subtractedSegments(), change.addedSegments());
    }

    boolean isAbandoned() {
      return Files.notExists((added.isEmpty() ? subtracted : added).getFirst());
    }
  }

  private final Path directory;
  private final ReadableVersions timeline;
  private final Map<Key, Load> loads = new ConcurrentHashMap<>();

  /** The load that each thread waits for, until some thread has prepared it. */
  private final Map<Thread, Key> waiting = new ConcurrentHashMap<>();

  PreparedLoads(Path directory, ReadableVersions timeline) {
    this.directory = directory;
    this.timeline = timeline;
  }

  boolean isPrepared(ShardChange change) {
    return !change.hasSegments() || loads.containsKey(new Key(change));
  }

  /** A failure changes nothing. */
  void prepare(ShardChange change) throws IOException {
    if (isPrepared(change)) {
      return;
    }
    Key key = new Key(change);
    waiting.put(Thread.currentThread(), key);
    try {
      synchronized (timeline.renumbering) {
        if (waiting.containsKey(Thread.currentThread()) && !isPrepared(change)) {
          admitWithOthers(key);
        }
      }
    } finally {
      waiting.remove(Thread.currentThread());
    }
  }

  /** Linking reads every unmerged dictionary, so all loads that wait for it share one pass. */
  private void admitWithOthers(Key own) throws IOException {
    Set<Key> keys = new LinkedHashSet<>(List.of(own));
    waiting.values().stream().filter(other -> !loads.containsKey(other)).forEach(keys::add);
    try {
      admit(keys);
    } catch (IOException | HindsightException failure) {
      if (keys.size() == 1) {
        throw failure;
      }
      // The fault may be another load's, whose own thread will meet it again.
      admit(Set.of(own));
    }
  }

  /** Hands over a change's segments, to be applied at once. */
  Load take(ShardChange change) throws IOException {
    Load load = change.hasSegments() ? null : Load.NONE;
    while (load == null) {
      prepare(change);
      load = loads.remove(new Key(change));
    }
    return load;
  }

  private void admit(Set<Key> keys) throws IOException {
    Map<Key, Load> opened = new LinkedHashMap<>();
    List<Path> links = new ArrayList<>();
    try {
      for (Key key : keys) {
        Load load = new Load(new ArrayList<>(), new ArrayList<>());
        opened.put(key, load);
        adopt(key.subtracted, true, load.subtracted, links);
        adopt(key.added, false, load.added, links);
      }
      Renumbering.admitting(timeline, segmentsOf(opened.values())).publish();
      links.clear();
      loads.putAll(opened);
      waiting.values().removeAll(keys);
    } finally {
      segmentsOf(opened.values()).forEach(Segment::release);
      for (Path link : links) {
        Files.deleteIfExists(link);
      }
    }
  }

  private static List<Segment> segmentsOf(Collection<Load> loads) {
    return loads.stream().flatMap(load -> load.segments().stream()).toList();
  }

  private void adopt(List<Path> files, boolean negated, List<Segment> opened, List<Path> links)
      throws IOException {
    for (Path file : files) {
      if (Files.notExists(file)) {
        throw StoredFile.damaged(file, "it is missing");
      }
      links.add(Files.createLink(Segment.newPath(directory), file));
      opened.add(Segment.openLoaded(links.getLast(), negated));
    }
  }

  /** Hands over the loads whose own files have been deleted, to be {@linkplain #drop dropped}. */
  List<Load> takeAbandoned() {
    return loads.keySet().stream()
        .filter(Key::isAbandoned)
        .flatMap(key -> Stream.ofNullable(loads.remove(key)))
        .toList();
  }

  void drop(Load load) throws IOException {
    for (Segment segment : load.segments()) {
      Files.deleteIfExists(segment.path);
    }
    synchronized (timeline.renumbering) {
      Renumbering.dismissing(timeline, load.segments()).publish();
    }
  }
}

package dev.hindsight.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    Key(Change change) {
      this(change.subtractedSegments(), change.addedSegments());
    }

    boolean isAbandoned() {
      return Files.notExists((added.isEmpty() ? subtracted : added).getFirst());
    }
  }

  private final Path directory;
  private final Timeline timeline;
  private final Map<Key, Load> loads = new ConcurrentHashMap<>();

  PreparedLoads(Path directory, Timeline timeline) {
    this.directory = directory;
    this.timeline = timeline;
  }

  boolean isPrepared(Change change) {
    return !change.hasSegments() || loads.containsKey(new Key(change));
  }

  /** A failure changes nothing. */
  void prepare(Change change) throws IOException {
    if (isPrepared(change)) {
      return;
    }
    synchronized (timeline.renumbering) {
      if (!isPrepared(change)) {
        loads.put(new Key(change), admit(change));
      }
    }
  }

  /** Hands over a change's segments, to be applied at once. */
  Load take(Change change) throws IOException {
    Load load = change.hasSegments() ? null : Load.NONE;
    while (load == null) {
      prepare(change);
      load = loads.remove(new Key(change));
    }
    return load;
  }

  private Load admit(Change change) throws IOException {
    Load load = new Load(new ArrayList<>(), new ArrayList<>());
    List<Path> links = new ArrayList<>();
    try {
      adopt(change.subtractedSegments(), true, load.subtracted, links);
      adopt(change.addedSegments(), false, load.added, links);
      Renumbering.admitting(timeline, load.segments()).publish();
      links.clear();
      return load;
    } finally {
      load.segments().forEach(Segment::release);
      for (Path link : links) {
        Files.deleteIfExists(link);
      }
    }
  }

  private void adopt(List<Path> files, boolean negated, List<Segment> opened, List<Path> links)
      throws IOException {
    for (Path file : files) {
      if (Files.notExists(file)) {
        throw StoredFile.damaged(file, "it is missing");
      }
      links.add(Files.createLink(Segment.newPath(directory), file));
      opened.add(Segment.open(links.getLast(), negated));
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

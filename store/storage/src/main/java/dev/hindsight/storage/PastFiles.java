package dev.hindsight.storage;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The folder of the layers that only earlier versions have: segments that were merged away, and
 * deltas that have left memory. Nothing in it is synced, or outlasts the process.
 */
final class PastFiles {
  static final String FOLDER = "past";

  private static final int DELTA_MARKER = 0x4C454448; // "HDEL"

  /** A segment or a delta, wherever it is. It keeps neither in memory. */
  static final class Part {
    private final String name = UUID.randomUUID().toString();
    private final boolean isSegment;
    private final boolean negated;
    private volatile WeakReference<Object> inMemory;

    private Part(Object layer) {
      isSegment = layer instanceof Segment;
      negated = layer instanceof Segment segment && segment.negated;
      inMemory = new WeakReference<>(layer);
    }
  }

  private final Path folder;
  private final Map<Object, Part> parts = Collections.synchronizedMap(new WeakHashMap<>());

  /** With the bytes of each file. */
  private final Map<Part, Long> stored = new ConcurrentHashMap<>();

  PastFiles(Path directory) {
    folder = directory.resolve(FOLDER);
  }

  Part partOf(Layer layer) {
    return layer instanceof Delta.Snapshot recent
        ? partOf(recent.delta())
        : parts.computeIfAbsent(layer, Part::new);
  }

  Part partOf(Delta delta) {
    return parts.computeIfAbsent(delta, Part::new);
  }

  /** Takes over the file of a segment that the caller still holds. */
  void adopt(Segment segment) throws IOException {
    Part part = partOf(segment);
    try {
      Files.move(segment.path, create(part), StandardCopyOption.ATOMIC_MOVE);
      stored.put(part, segment.bytes);
    } catch (FileSystemException _) {
      // A full disk has no room for a new name.
      Files.delete(segment.path);
    }
  }

  /** Writes a delta that is no longer appended to, unless it is here. */
  void write(Delta delta) throws IOException {
    Part part = partOf(delta);
    if (stored.containsKey(part)) {
      return;
    }
    try (StoredFile.Output output = new StoredFile.Output(create(part), DELTA_MARKER)) {
      delta.write(output);
      output.finish();
    } catch (IOException failure) {
      Files.deleteIfExists(folder.resolve(part.name));
      throw failure;
    }
    stored.put(part, Files.size(folder.resolve(part.name)));
  }

  private Path create(Part part) throws IOException {
    if (Files.notExists(folder)) {
      Files.createDirectories(folder);
    }
    return folder.resolve(part.name);
  }

  /** The layer, from memory if it is still there. The caller must release it. */
  Layer hold(Part part) throws IOException {
    if (!part.isSegment) {
      return delta(part).whole();
    }
    // A segment's last holder lets go only once its file is here.
    if (part.inMemory.get() instanceof Segment held && held.tryRetain()) {
      return held;
    }
    Segment segment = Segment.openLoaded(folder.resolve(part.name), part.negated);
    remember(part, segment);
    return segment;
  }

  Delta delta(Part part) throws IOException {
    if (part.inMemory.get() instanceof Delta held) {
      return held;
    }
    Decoder body = StoredFile.body(folder.resolve(part.name), DELTA_MARKER);
    Delta delta = Delta.read(body);
    remember(part, delta);
    return delta;
  }

  private void remember(Part part, Object layer) {
    part.inMemory = new WeakReference<>(layer);
    parts.put(layer, part);
  }

  /** Those that have a file here. */
  Set<Part> stored() {
    return Set.copyOf(stored.keySet());
  }

  long bytes() {
    return stored.values().stream().mapToLong(Long::longValue).sum();
  }

  /** For each of these stores' folders but this one's, what its old versions take. */
  LongStream bytesOfOthers(List<Path> stores) {
    Path own = folder.toAbsolutePath().normalize();
    return stores.stream()
        .map(store -> store.resolve(FOLDER))
        .filter(other -> !other.equals(own))
        .map(other -> requireNonNullElse(other.toFile().listFiles(), new File[0]))
        .mapToLong(held -> Stream.of(held).mapToLong(File::length).sum());
  }

  void delete(Part part) throws IOException {
    Files.deleteIfExists(folder.resolve(part.name));
    stored.remove(part);
  }

  void deleteAll() throws IOException {
    Folders.delete(folder);
    stored.clear();
  }
}

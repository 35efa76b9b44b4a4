package dev.hindsight.faults.cluster;

import dev.hindsight.faults.history.RealTime;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Damages a running node's files again and again, each kind every few seconds, as soon as one
 * exists. So it also hits files that live for milliseconds, and open ones that have no name.
 */
public final class Decay {
  private static final long LOOK_EVERY_MILLIS = 3;
  private static final long LONGEST_REST_NANOS = 6_000_000_000L;
  private static final String NAMELESS = " (deleted)";

  private final Cluster cluster;
  private final String node;
  private final Path folder;
  private final SplittableRandom random;
  private final Map<String, Long> dueNanos = new HashMap<>();
  private final Map<String, Integer> hits = new TreeMap<>();
  private final long began = RealTime.nanos();
  private volatile boolean stopped;

  public Decay(Cluster cluster, String node, SplittableRandom random) {
    this(cluster, node, cluster.files(node), random);
  }

  /** For the files in one of the node's folders. */
  public Decay(Cluster cluster, String node, NodeFolder files, SplittableRandom random) {
    this.cluster = cluster;
    this.node = node;
    this.random = random;
    folder = files.path();
  }

  /** Goes on until {@link #stop}, and gives the number of hits on each kind of file. */
  public Map<String, Integer> run() throws InterruptedException {
    while (!stopped) {
      Map<String, List<Path>> kinds = nameless();
      addNamed(folder, kinds);
      kinds.forEach(this::hitIfDue);
      Thread.sleep(LOOK_EVERY_MILLIS);
    }
    return hits;
  }

  public void stop() {
    stopped = true;
  }

  /** Flips a bit in each open file that has no name, and gives the number of hits on each kind. */
  public Map<String, Integer> hitNameless() {
    nameless().forEach((kind, files) -> files.forEach(file -> hit(kind, file, false)));
    return hits;
  }

  private void hitIfDue(String kind, List<Path> files) {
    // The rests let some files through, which later steps then make into other kinds.
    if (RealTime.nanos() - dueNanos.computeIfAbsent(kind, _ -> began + rest()) >= 0) {
      files.sort(Comparator.naturalOrder());
      Path file = random.nextBoolean() ? files.getLast() : files.get(random.nextInt(files.size()));
      if (hit(kind, file, !kind.endsWith(NAMELESS) && random.nextInt(5) == 0)) {
        dueNanos.put(kind, RealTime.nanos() + rest());
      }
    }
  }

  private long rest() {
    return random.nextLong(LONGEST_REST_NANOS);
  }

  private boolean hit(String kind, Path file, boolean cut) {
    try {
      NodeFolder.damage(file, random, cut);
      hits.merge(kind, 1, Integer::sum);
      return true;
    } catch (IOException gone) {
      return false;
    }
  }

  private void addNamed(Path path, Map<String, List<Path>> kinds) {
    for (Path entry : entries(path)) {
      if (Files.isDirectory(entry)) {
        addNamed(entry, kinds);
      } else if (entry.toFile().length() > 0) {
        kinds.computeIfAbsent(kind(entry), _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  /** Only Linux shows them. */
  private Map<String, List<Path>> nameless() {
    Map<String, List<Path>> kinds = new TreeMap<>();
    for (Path descriptor : entries(Path.of("/proc/" + cluster.pid(node) + "/fd"))) {
      try {
        Path target = Files.readSymbolicLink(descriptor);
        if (target.startsWith(folder) && target.toString().endsWith(NAMELESS)) {
          kinds.computeIfAbsent(kind(target), _ -> new ArrayList<>()).add(descriptor);
        }
      } catch (IOException closed) {
        // The node has finished with it.
      }
    }
    return kinds;
  }

  private String kind(Path file) {
    return folder.relativize(file).toString().replaceAll("[0-9a-f]{8}[0-9a-f-]*|[0-9]+", "*");
  }

  /** A folder that has just gone is empty. */
  private static List<Path> entries(Path path) {
    File[] files = Objects.requireNonNullElse(path.toFile().listFiles(), new File[0]);
    return List.of(files).stream().map(File::toPath).toList();
  }
}

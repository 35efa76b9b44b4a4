package dev.hindsight.replica.folder;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The folders whose history a replica has yet to fetch: those whose data it copied, and their own
 * lenders. While it has any, it does not call a missing change gone. The list is kept in a file, so
 * it survives a restart. For any thread; changes block.
 */
public final class Lenders {
  private static final SealedFile KIND = new SealedFile("hindsight-lenders", 1);
  private static final String NAME = "lenders";

  /** A node, and a shard there: the replica's own, or one that it was split from. */
  public record Source(String node, int shard) {
    public void encode(Encoder out) {
      out.string(node).number(shard);
    }

    public static Source decode(Decoder in) {
      return new Source(in.string(), in.natural());
    }
  }

  private final Path folder;

  /** With the time at which each was last added. */
  private final Map<Source, Long> sinceNanos = new ConcurrentHashMap<>();

  /**
   * @param folder that of the {@code ChangeLog}
   */
  public Lenders(Path folder) {
    this.folder = folder;
    in(folder).forEach(source -> sinceNanos.put(source, ScaledTime.nanos()));
  }

  /** Reads the list of any folder. Damage loses no history, since each lender offers its own. */
  public static List<Source> in(Path folder) {
    try {
      return KIND.read(folder.resolve(NAME)).list(Source::decode);
    } catch (IOException _) {
      return List.of();
    }
  }

  public boolean isEmpty() {
    return sinceNanos.isEmpty();
  }

  /** Each with the {@link ScaledTime}'s time at which it was last added. */
  public Map<Source, Long> all() {
    return Map.copyOf(sinceNanos);
  }

  public synchronized void add(Source source) throws IOException {
    sinceNanos.put(source, ScaledTime.nanos());
    save();
  }

  /** Removes a lender, unless it has been added again since that time. */
  public synchronized void remove(Source source, long addedNanos) throws IOException {
    if (sinceNanos.remove(source, addedNanos)) {
      save();
    }
  }

  private void save() throws IOException {
    if (sinceNanos.isEmpty()) {
      DurableFiles.delete(folder.resolve(NAME));
    } else {
      KIND.write(
          Folders.create(folder).resolve(NAME),
          out -> out.list(sinceNanos.keySet(), (_, source) -> source.encode(out)));
    }
  }
}

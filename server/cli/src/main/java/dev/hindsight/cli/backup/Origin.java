package dev.hindsight.cli.backup;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.SealedFile;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a backup was last added to from. It is written before the data that it belongs
 * to, so a reader that takes a {@link Head} first never gets older settings than data.
 *
 * @param url the gateway's address, at which a promotion looks for the old primary
 * @param gateways those of all its cluster's gateways, where it looks next. None below level 3
 * @param settings the newest that are known
 * @param released for each store that has been {@code --no-copy}, the version from which it is
 *     known not to be. Earlier versions may still need that
 * @param earlier the settings that were replaced, in case their data was never saved
 */
record Origin(
    String url,
    List<String> gateways,
    SavedSettings settings,
    Map<String, Long> released,
    @Nullable Earlier earlier) {
  static final String NAME = "origin";

  private static final SealedFile FILE = new SealedFile("backup origin", 1);

  /** So many fit in a header that passes a balancer. */
  private static final int MOST_ADDRESSES = 64;

  /** The settings at one version of an era. */
  record Earlier(long era, long version, SavedSettings settings) {}

  /** Null if the folder has none, as a backup of release 0.4.0 or before does not. */
  static @Nullable Origin read(Path folder) {
    if (!Files.exists(folder.resolve(NAME))) {
      return null;
    }
    try {
      Decoder in = FILE.read(folder.resolve(NAME));
      String url = in.string();
      List<String> graphBases = in.list(Decoder::string);
      List<String> noCopy = in.list(Decoder::string);
      List<String> gateways = in.hasMore() ? in.list(Decoder::string) : List.of();
      SavedSettings settings = SavedSettings.decodeRest(graphBases, noCopy, in);
      Map<String, Long> released = SavedSettings.decodeMap(in, Decoder::number);
      return new Origin(url, gateways, settings, released, in.hasMore() ? decodeEarlier(in) : null);
    } catch (IOException failure) {
      throw new Damaged(
          Usage.describe(failure)
              + "; it holds no quads, so delete it and the file 'contents', and give this cluster the old one's --graph-base, --no-copy, --schema, sources and named queries",
          -1);
    }
  }

  private static Earlier decodeEarlier(Decoder in) {
    return new Earlier(
        in.number(),
        in.number(),
        SavedSettings.decodeRest(in.list(Decoder::string), in.list(Decoder::string), in));
  }

  /** Each release has added its parts at the end, where earlier ones do not look. */
  void write(Path folder) throws IOException {
    FILE.write(
        folder.resolve(NAME),
        out -> {
          settings.encodeRest(
              encodeStart(out.string(url), settings).list(gateways, Encoder::string));
          SavedSettings.encodeMap(out, released, Encoder::number);
          if (earlier != null) {
            earlier.settings.encodeRest(
                encodeStart(out.number(earlier.era).number(earlier.version), earlier.settings));
          }
        });
  }

  private static Encoder encodeStart(Encoder out, SavedSettings settings) {
    return out.list(settings.graphBases(), Encoder::string)
        .list(settings.noCopy(), Encoder::string);
  }

  /** The settings that belong to the newest chain's head. */
  SavedSettings settingsAt(Head head) {
    return earlier != null && earlier.version == head.through() && earlier.era == head.era()
        ? earlier.settings
        : settings;
  }

  /** What {@link #released} becomes with later settings. A dropped store is not among those. */
  Map<String, Long> releasedBy(SettingsReader.Snapshot later) {
    Map<String, Long> next = new TreeMap<>(released);
    settings.noCopy().stream()
        .filter(store -> !later.settings().noCopy().contains(store))
        .forEach(store -> next.put(store, later.version()));
    return next;
  }

  /** The stores that may have been {@code --no-copy} at a version or since, and are no longer. */
  List<String> releasedAfter(long version) {
    return released.entrySet().stream()
        .filter(store -> store.getValue() > version)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Where a promotion looks for the old primary, in order. */
  List<String> addresses() {
    return Stream.concat(Stream.of(url), gateways.stream())
        .distinct()
        .limit(MOST_ADDRESSES)
        .toList();
  }
}

package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file that lets a copy outlive its process. Without a sound one, the copy's folder is deleted.
 *
 * @param origin see {@link Catalog#origin}. It is empty if there was none yet, and the era, which
 *     has random bits, then tells the cluster by itself
 * @param position the copy's files hold every commit up to here, and perhaps later ones
 * @param era of that position, or 0 if release 0.4.0 wrote the file. That release ignores it
 */
record CopyManifest(CopyScope scope, String origin, Position position, long era) {
  /** Its format rises with that of the copy's tables, which it guards. */
  private static final SealedFile KIND = new SealedFile("hindsight-bookmark", 3);

  private static final String NAME = "bookmark";

  /** Null if the folder has none, or a damaged or outdated one. It fails if that is too new. */
  static @Nullable CopyManifest read(Path folder) {
    try {
      Decoder in = KIND.read(folder.resolve(NAME));
      return new CopyManifest(
          CopyScope.decode(in), in.string(), Position.decode(in), in.hasMore() ? in.number() : 0);
    } catch (IOException _) {
      return null;
    }
  }

  /** Whether a catalog is a later state of the cluster that this copy was made of. */
  boolean leadsTo(Catalog later) {
    return (origin.isEmpty() ? era != 0 : origin.equals(later.origin()))
        && (era == 0 || later.timeline().includes(era, position.version()))
        && position.leadsTo(later);
  }

  /** It is synced, since a power cut would otherwise have every copy built anew at once. */
  void write(Path folder) throws IOException {
    KIND.write(
        folder.resolve(NAME), out -> position.encode(scope.encode(out).string(origin)).number(era));
  }

  static void erase(Path folder) throws IOException {
    if (Files.deleteIfExists(folder.resolve(NAME))) {
      Folders.sync(folder);
    }
  }

  /** Deletes all in a folder of copies but the data of one that has a bookmark, and names that. */
  static @Nullable Path keepOne(Path copies) throws IOException {
    Path kept = null;
    for (Path folder : Folders.list(Folders.create(copies))) {
      if (kept != null || read(folder) == null) {
        Folders.delete(folder);
        continue;
      }
      kept = folder;
      for (Path part : Folders.list(folder)) {
        if (!part.endsWith(NAME) && !part.endsWith(CopyFiles.DATA)) {
          Folders.delete(part);
        }
      }
    }
    return kept;
  }
}

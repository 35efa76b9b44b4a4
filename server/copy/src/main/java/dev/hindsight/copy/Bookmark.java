package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/**
 * The file that lets a copy outlive its process: a format version, the fields in order, and a
 * CRC-32C. Without a sound one, the copy's folder is deleted.
 *
 * @param origin see {@link Catalog#origin}
 * @param position the copy's files hold every commit up to here, and perhaps later ones
 * @param ownVersion the least durable version of the copy's store for which that is true
 */
record Bookmark(CopyScope scope, String origin, Position position, long ownVersion) {
  private static final int FORMAT = 1;
  private static final String NAME = "bookmark";

  /** Null if the folder has none, or a damaged one, or one of another format. */
  static @Nullable Bookmark read(Path folder) {
    try {
      Decoder file = new Decoder(Files.readAllBytes(folder.resolve(NAME)));
      byte[] body = file.natural() == FORMAT ? file.bytes() : null;
      if (body == null || file.fixed() != Checksums.of(body, body.length)) {
        return null;
      }
      Decoder in = new Decoder(body);
      return new Bookmark(CopyScope.decode(in), in.string(), Position.decode(in), in.number());
    } catch (IOException | HindsightException _) {
      return null;
    }
  }

  /** Whether a catalog is a later state of the cluster that this copy was made of. */
  boolean leadsTo(Catalog later) {
    return origin.equals(later.origin()) && position.leadsTo(later);
  }

  /** It is synced, since a power cut would otherwise have every copy built anew at once. */
  void write(Path folder) throws IOException {
    byte[] body =
        position.encode(scope.encode(new Encoder()).string(origin)).number(ownVersion).toBytes();
    byte[] file =
        new Encoder().number(FORMAT).bytes(body).fixed(Checksums.of(body, body.length)).toBytes();
    Path draft = Files.write(folder.resolve(NAME + ".draft"), file);
    Folders.sync(draft);
    Files.move(draft, folder.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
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
        if (!part.endsWith(NAME) && !part.endsWith(Base.DATA)) {
          Folders.delete(part);
        }
      }
    }
    return kept;
  }
}

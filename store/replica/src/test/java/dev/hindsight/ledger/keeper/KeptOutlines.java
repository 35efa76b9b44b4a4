package dev.hindsight.ledger.keeper;

import dev.hindsight.core.Folders;
import dev.hindsight.ledger.log.LogOutline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads a copy of a keeper's folder. */
public final class KeptOutlines {
  private KeptOutlines() {}

  /** Of its log, if it has one, and of those that it has set aside. */
  public static List<LogOutline> in(Path folder) {
    List<LogOutline> found = new ArrayList<>();
    try {
      for (Path kind : List.of(folder.resolve("log"), folder.resolve("aside"))) {
        Folders.list(Folders.create(kind)).forEach(log -> of(log).ifPresent(found::add));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return found;
  }

  public static Optional<LogOutline> behind(Fence fence, Path folder) {
    return of(logBehind(fence, folder));
  }

  /** Passes on the records of that log, as a salvage reads them. */
  public static void readBehind(Fence fence, Path folder, Consumer<byte[]> reader) {
    try {
      AsideLogs.read(logBehind(fence, folder), reader);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Path logBehind(Fence fence, Path folder) {
    return folder.resolve("aside").resolve(Long.toString(fence.log()));
  }

  private static Optional<LogOutline> of(Path path) {
    try (LogFolder log = new LogFolder(path)) {
      return Optional.ofNullable(log.outline());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

package dev.hindsight.text.index;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A folder with a file for each segment of some indexes, named by its scope. Methods block. */
record SavedIndexes(Path folder) {
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,10})_(\\p{XDigit}{16})_\\p{XDigit}{16}\\.zip");

  /** The files of each scope. */
  Map<IndexScope, List<Path>> list() throws IOException {
    Map<IndexScope, List<Path>> files = new HashMap<>();
    for (Path file : Files.isDirectory(folder) ? Folders.list(folder) : List.<Path>of()) {
      Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
      if (name.matches()) {
        IndexScope scope =
            new IndexScope(
                (int) Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16));
        files.computeIfAbsent(scope, _ -> new ArrayList<>()).add(file);
      }
    }
    return files;
  }

  /** Writes the segments that it lacks, which the caller holds, and then deletes all others. */
  void replaceWith(Map<IndexScope, List<Segment>> indexes, Corpus corpus) throws IOException {
    Set<Path> wanted = new HashSet<>();
    try {
      for (var index : indexes.entrySet()) {
        for (Segment segment : index.getValue()) {
          wanted.add(save(index.getKey(), segment, corpus));
        }
      }
    } finally {
      for (List<Path> files : list().values()) {
        for (Path file : files) {
          if (!wanted.contains(file)) {
            Files.delete(file);
          }
        }
      }
    }
  }

  private Path save(IndexScope scope, Segment segment, Corpus corpus) throws IOException {
    Path file = fileOf(scope, segment.name);
    if (Files.notExists(file)) {
      // A replica may share the disk, and would refuse writes if an index filled it.
      if (Files.getFileStore(Folders.create(folder)).getUsableSpace() / 3 < segment.bytes) {
        throw new IOException("the disk has too little room");
      }
      SegmentArchive.write(segment, corpus, file);
    }
    return file;
  }

  private Path fileOf(IndexScope scope, long name) {
    return folder.resolve("%d_%016x_%016x.zip".formatted(scope.predicate(), scope.stores(), name));
  }
}

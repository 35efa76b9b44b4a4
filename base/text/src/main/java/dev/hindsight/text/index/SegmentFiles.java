package dev.hindsight.text.index;

import dev.hindsight.core.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/**
 * The memory of one {@link Segment}. A small one lies in the heap, if others leave room. The rest
 * are written to files, which are mapped and then deleted, so that no damage to a folder can reach
 * a search.
 */
final class SegmentFiles implements Closeable {
  private static final int MOST_TEXT_BYTES_IN_HEAP = 1 << 20;
  private static final int READER_BYTES = 8 << 10;

  /** Each has a directory of its own. */
  enum Part {
    TEXTS,
    WORDS,
    GRAPHS
  }

  /** One file of a part. */
  record Name(Part part, String file) {}

  final long textBytes;
  private final SegmentFactory segmentFactory;
  private final List<Closeable> resources = new ArrayList<>();
  private final Map<Name, IndexInput> files = new LinkedHashMap<>();
  private final boolean isInHeap;
  private long bytes;

  /** For a segment of so much text. */
  SegmentFiles(SegmentFactory segmentFactory, long textBytes) {
    this.segmentFactory = segmentFactory;
    this.textBytes = textBytes;
    Semaphore room = segmentFactory.heapText();
    isInHeap = textBytes <= MOST_TEXT_BYTES_IN_HEAP && room.tryAcquire((int) textBytes);
    if (isInHeap) {
      resources.add(() -> room.release((int) textBytes));
    }
  }

  /** Has a part written and opened. What that leaves open must be {@linkplain #keep kept}. */
  <T> T fill(Part part, IOFunction<Directory, T> writing) throws IOException {
    if (isInHeap) {
      return fill(part, new ByteBuffersDirectory(), writing);
    }
    Path folder = segmentFactory.newFolder(textBytes);
    try {
      return fill(part, new Unsynced(new MMapDirectory(folder, NoLockFactory.INSTANCE)), writing);
    } finally {
      Folders.delete(folder);
    }
  }

  private <T> T fill(Part part, Directory directory, IOFunction<Directory, T> writing)
      throws IOException {
    resources.add(directory);
    T written = writing.apply(directory);
    for (String file : directory.listAll()) {
      IndexInput content = directory.openInput(file, IOContext.DEFAULT);
      keep(content);
      files.put(new Name(part, file), content);
      bytes += content.length();
    }
    return written;
  }

  /** Opens the index in a directory, which has been committed as one Lucene segment. */
  LeafReader openIndex(Directory directory) throws IOException {
    DirectoryReader reader = DirectoryReader.open(directory);
    keep(reader);
    bytes += READER_BYTES;
    return reader.leaves().getFirst().reader();
  }

  void keep(Closeable opened) {
    resources.addFirst(opened);
  }

  /** Part after part. A reader clones their inputs. */
  Map<Name, IndexInput> all() {
    return files;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(resources);
  }

  /** Files that are about to be deleted need not reach the disk. */
  private static final class Unsynced extends FilterDirectory {
    Unsynced(Directory directory) {
      super(directory);
    }

    @Override
    public void sync(Collection<String> names) {}

    @Override
    public void syncMetaData() {}
  }
}

package dev.hindsight.simulation;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Files in memory, whose every change and sync can fail, and of which a power cut may lose what was
 * not synced. As with a journalling file system, any sync makes all names durable.
 */
public final class MemoryDisk extends FileSystemProvider {
  private final MemoryPaths paths = new MemoryPaths(this);
  private final TreeMap<String, MemoryFile> names = new TreeMap<>(Map.of("/", MemoryFile.FOLDER));
  private Map<String, MemoryFile> syncedNames = new TreeMap<>(names);
  private long stepsToFailure = Long.MAX_VALUE;
  private long failures;
  private boolean full;
  private Runnable onFailure = () -> {};

  /** The most bytes that one call writes. */
  int bytesPerWrite = Integer.MAX_VALUE;

  public Path path(String name) {
    return paths.getPath(name);
  }

  /** After so many more changes and syncs, some fail. */
  public void fail(long afterSteps, long times, Runnable listener) {
    stepsToFailure = afterSteps;
    failures = times;
    onFailure = listener;
  }

  /** It makes no new file until it is mended. */
  public void fill() {
    full = true;
  }

  public void mend() {
    failures = 0;
    full = false;
  }

  /** What a power cut at this moment might leave. */
  public MemoryDisk afterPowerCut(RandomGenerator random) {
    MemoryDisk copy = new MemoryDisk();
    (random.nextBoolean() ? names : syncedNames)
        .forEach((name, file) -> copy.names.put(name, file.copy(random)));
    copy.syncNames();
    return copy;
  }

  /** Changes a byte in some of its files. */
  public void damage(RandomGenerator random) {
    names.values().stream()
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(file -> file.damage(random));
  }

  void step() throws IOException {
    if (stepsToFailure-- <= 0 && failures-- > 0) {
      onFailure.run();
      throw new DiskFailure();
    }
  }

  /** The one failure that was asked for. */
  static final class DiskFailure extends IOException {}

  void syncNames() {
    syncedNames = new TreeMap<>(names);
  }

  private MemoryFile find(Path path) throws IOException {
    MemoryFile file = names.get(path.toString());
    if (file == null) {
      throw new NoSuchFileException(path.toString());
    }
    return file;
  }

  private Map<String, MemoryFile> under(Path folder) {
    return names.subMap(folder + "/", folder + "0");
  }

  private void create(Path path, MemoryFile file) throws IOException {
    step();
    if (full) {
      throw new DiskFailure();
    }
    find(path.getParent());
    if (names.putIfAbsent(path.toString(), file) != null) {
      throw new FileAlreadyExistsException(path.toString());
    }
  }

  private void requireEmpty(Path path) throws IOException {
    if (!under(path).isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    if (options.contains(StandardOpenOption.TRUNCATE_EXISTING)) {
      deleteIfExists(path);
    }
    if (options.contains(StandardOpenOption.CREATE_NEW)
        || (options.contains(StandardOpenOption.CREATE) && !exists(path))) {
      create(path, new MemoryFile());
    }
    return find(path).open(this);
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path folder, DirectoryStream.Filter<? super Path> filter) throws IOException {
    find(folder);
    List<Path> children =
        under(folder).keySet().stream()
            .map(this::path)
            .filter(path -> folder.equals(path.getParent()))
            .toList();
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return children.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void createDirectory(Path folder, FileAttribute<?>... attributes) throws IOException {
    create(folder, MemoryFile.FOLDER);
  }

  @Override
  public void delete(Path path) throws IOException {
    find(path);
    requireEmpty(path);
    step();
    names.remove(path.toString());
  }

  @Override
  public boolean deleteIfExists(Path path) throws IOException {
    return exists(path) && super.deleteIfExists(path);
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    find(source);
    requireEmpty(target);
    step();
    for (String name :
        Stream.concat(Stream.of(source.toString()), under(source).keySet().stream()).toList()) {
      names.put(target + name.substring(source.toString().length()), names.remove(name));
    }
  }

  @Override
  public boolean exists(Path path, LinkOption... options) {
    return names.containsKey(path.toString());
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributesIfExists(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return exists(path) ? readAttributes(path, type) : null;
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    find(path);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    MemoryFile file = find(path);
    Map<String, Object> answers = Map.of("isDirectory", file == MemoryFile.FOLDER, "fileKey", file);
    return type.cast(
        Proxy.newProxyInstance(
            null, new Class<?>[] {type}, (_, method, _) -> answers.get(method.getName())));
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String getScheme() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isSameFile(Path one, Path other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isHidden(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileStore getFileStore(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
    throw new UnsupportedOperationException();
  }
}

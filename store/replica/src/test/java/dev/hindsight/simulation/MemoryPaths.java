package dev.hindsight.simulation;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.Set;

/** The paths of a {@link MemoryDisk}. They behave as the machine's own, and lead to that disk. */
final class MemoryPaths extends FileSystem {
  private final MemoryDisk disk;

  MemoryPaths(MemoryDisk disk) {
    this.disk = disk;
  }

  private Path wrap(Path plain) {
    InvocationHandler calls =
        (_, method, arguments) ->
            method.getName().equals("getFileSystem") ? this : call(plain, method, arguments);
    return (Path) Proxy.newProxyInstance(null, new Class<?>[] {Path.class}, calls);
  }

  private Object call(Path plain, Method method, Object[] arguments)
      throws ReflectiveOperationException {
    if (arguments != null && arguments[0] instanceof Path other) {
      arguments[0] = Path.of(other.toString());
    }
    Object result = method.invoke(plain, arguments);
    return result instanceof Path path ? wrap(path) : result;
  }

  @Override
  public Path getPath(String first, String... more) {
    return wrap(Path.of(first, more));
  }

  @Override
  public FileSystemProvider provider() {
    return disk;
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isOpen() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isReadOnly() {
    throw new UnsupportedOperationException();
  }

  @Override
  public String getSeparator() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    throw new UnsupportedOperationException();
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    throw new UnsupportedOperationException();
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException();
  }
}

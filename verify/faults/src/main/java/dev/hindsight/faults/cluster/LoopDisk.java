package dev.hindsight.faults.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node's folder as an ext4 file system of its own, in an image file. It can fill up, stall, and
 * lose power. Needs Linux and root.
 */
public final class LoopDisk {
  private static final String SIZE = "1G";
  private static final long FREEZE = 0xC0045877L;
  private static final long THAW = 0xC0045878L;
  private static final long SHUT_DOWN = 0x8004587DL;
  private static final int WITHOUT_FLUSHING = 2;
  private static final long LOOP_DEVICE_MAJOR = 7;
  private static final int FILL_TRIES = 5;

  private final Path image;
  private final Path folder;
  private @Nullable Object device;
  private boolean frozen;

  LoopDisk(Path image, Path folder) throws IOException, InterruptedException {
    this.image = image;
    this.folder = folder;
    Programs.run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", image, SIZE);
    mount();
  }

  private void mount() throws IOException, InterruptedException {
    Programs.run("mount", "-o", "loop,noinit_itable,discard", image, folder);
    device = Files.getAttribute(folder, "unix:dev");
  }

  synchronized void unmount() throws IOException, InterruptedException {
    if (device != null) {
      freeze(false);
      Programs.run("umount", folder);
      device = null;
    }
  }

  /** Drops all that the kernel has not written to the image, and mounts what is left. */
  public synchronized void losePower() throws IOException, InterruptedException {
    control(SHUT_DOWN, WITHOUT_FLUSHING);
    unmount();
    mount();
  }

  /** While it is frozen, every write waits. */
  public synchronized void freeze(boolean wanted) throws IOException {
    if (frozen != wanted) {
      control(wanted ? FREEZE : THAW, 0);
      frozen = wanted;
    }
  }

  /** Takes the free space, or gives it back. */
  public void fill(boolean wanted) throws IOException, InterruptedException {
    Path filler = folder.resolve("filler");
    Files.deleteIfExists(filler);
    if (!wanted) {
      return;
    }
    for (int tries = 1; ; tries++) {
      try {
        Programs.run("fallocate", "-l", SIZE, filler);
        return;
      } catch (IOException full) {
        // It asks for more than there is, and keeps what it got.
        if (Files.getFileStore(folder).getUsableSpace() <= 1 << 20) {
          return;
        }
        // A node whose write has just failed may have deleted the unfinished file.
        if (tries == FILL_TRIES) {
          throw full;
        }
      }
    }
  }

  /** These requests act on a whole file system, so the open folder must be on this one's device. */
  private void control(long request, int argument) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          call(
              function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)),
              arena.allocateFrom(folder.toString()),
              0);
      try {
        Object actual = Files.getAttribute(Path.of("/proc/self/fd/" + descriptor), "unix:dev");
        if (!actual.equals(device)
            || ((Long) actual >> 8 & 0xfff) != LOOP_DEVICE_MAJOR
            || actual.equals(Files.getAttribute(image, "unix:dev"))) {
          throw new IOException(folder + " is no longer the mounted " + image);
        }
        MethodHandle ioctl =
            function("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
        if (call(ioctl, descriptor, request, arena.allocateFrom(JAVA_INT, argument)) != 0) {
          throw new IOException("the file system at " + folder + " refused request " + request);
        }
      } finally {
        call(function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)), descriptor);
      }
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static int call(MethodHandle function, Object... arguments) throws IOException {
    try {
      return (Integer) function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
  }
}

package dev.hindsight.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** A function of the C library, for calls that are rare. */
record Libc(MethodHandle handle) {
  static Libc function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return new Libc(linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor));
  }

  Object call(Object... arguments) {
    try {
      return handle.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}

package dev.hindsight.storage;

import dev.hindsight.core.Background;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads that flush, merge and free memory for all shards of a process. Idle ones end. */
final class StorageThreads {
  static final Executor THREADS = Executors.newCachedThreadPool(Background.threads("storage"));

  private StorageThreads() {}
}

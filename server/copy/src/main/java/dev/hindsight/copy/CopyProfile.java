package dev.hindsight.copy;

import dev.hindsight.catalog.KeyRange;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * How the tables of a store's part differ from a gateway's copy.
 *
 * @param keys the subjects that it holds of its stores
 * @param isPart whether it is of one store for good. It is then exact after each commit that it
 *     applies late, and is not saved, since the disk is the replica's
 * @param merging held while it is built from segments. A node's parts take turns, since each build
 *     uses all cores and much of the heap
 * @param onPublish hears that it is exact at a further version. It runs under the copy's lock
 * @param loadRelays the gateways that it asks for the files of a load, before the replicas
 */
record CopyProfile(
    KeyRange keys, boolean isPart, Lock merging, Runnable onPublish, List<String> loadRelays) {
  static CopyProfile ofGateway(List<String> loadRelays) {
    return new CopyProfile(KeyRange.ALL, false, new ReentrantLock(), () -> {}, loadRelays);
  }
}

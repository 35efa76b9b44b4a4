package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.update.Pending;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.ReadsChanged;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A load that replaces a store or a graph by writing only the difference.
 *
 * <p>If another write changes the replaced data first, the stored quads are read again, while
 * rivals are held back if that takes only a moment. When the tries run out, or the stored quads
 * cannot be read, the load replaces everything, which depends on no snapshot.
 */
final class Replacement implements AutoCloseable {
  private static final int MOST_TRIES = 3;

  /** After a try that took longer there is only a second, and rivals do not wait for it. */
  private static final long QUICK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Call call;
  private final Commits commits;
  private final StoreDifference difference;
  private boolean hasRead;
  private int tries;
  private long tryNanos;

  private Replacement(Call call, Commits commits, StoreDifference difference) {
    this.call = call;
    this.commits = commits;
    this.difference = difference;
  }

  /** Null unless the request replaces something with which its files can be compared. */
  static @Nullable Replacement of(
      Call call, Commits commits, UploadedFiles.Mode mode, Term graph, int threads) {
    boolean whole = mode == UploadedFiles.Mode.REPLACE_STORE;
    // A restore must work on a store that cannot be read, and repairs need all of its quads.
    if ((!whole && mode != UploadedFiles.Mode.REPLACE_GRAPH)
        || call.parameters().flag("restore")
        || call.exchange().header(Rewinds.RESTORES) != null) {
      return null;
    }
    Catalog catalog = call.catalog();
    int home = whole ? commits.store().id() : catalog.home(graph);
    if (home == GraphHomes.NONE
        || !call.rights().canWrite(home)
        || !StoreDifference.canCompare(catalog, catalog.layout().store(home))) {
      return null;
    }
    return new Replacement(
        call,
        commits,
        new StoreDifference(
            call.backend(),
            catalog.layout().store(home),
            whole ? null : graph,
            threads,
            // A file's blank nodes are new, and another graph or store may name a stored one.
            /* matchesBlanks= */ false));
  }

  StoreDifference difference() {
    return difference;
  }

  /** Reads the stored quads while the files come. It does not fail. */
  void readStored(CompletableFuture<?> files) {
    long beganNanos = Time.nanos();
    tries++;
    try {
      difference.readStored(
          call.catalog(),
          (graph, rows) ->
              new Lookups(call, null).select(Lookups.allTriples(), Lookups.only(graph), rows),
          files,
          call.deadline()::check);
      hasRead = true;
    } catch (HindsightException _) {
      hasRead = false;
    }
    tryNanos = Time.nanos() - beganNanos;
  }

  /**
   * Commits the difference along with {@code rest}, and gives the version. It gives none if
   * everything is to be replaced instead.
   */
  OptionalLong commit(Write rest, Pending pending) {
    while (!difference.releasesPrefixes(call.catalog())) {
      if (hasRead && !difference.isSmall()) {
        break;
      }
      if (hasRead && !difference.isOutdatedAt(call.catalog())) {
        try {
          return OptionalLong.of(tryOnce(rest, pending));
        } catch (ReadsChanged changed) {
          if (changed.isInDoubt()) {
            throw changed;
          }
          if (mayTryAgain() && tryNanos < QUICK_NANOS) {
            commits.intentLock().claim(difference.basis(List.of()), tryNanos);
          }
        }
      }
      if (!mayTryAgain()) {
        break;
      }
      call.exchange().check();
      call.renewCatalog();
      readStored(CompletableFuture.completedFuture(true));
    }
    commits.intentLock().close();
    return OptionalLong.empty();
  }

  private boolean mayTryAgain() {
    return tries < (tryNanos < QUICK_NANOS ? MOST_TRIES : 2);
  }

  private long tryOnce(Write rest, Pending pending) {
    long beganNanos = Time.nanos();
    BulkLoad load = commits.beginLoad(rest);
    try {
      difference.fill(load, call.deadline()::check);
      return commits.commitDifference(load, rest, difference, pending);
    } catch (ReadsChanged changed) {
      hasRead = false;
      throw changed;
    } finally {
      load.abort();
      tryNanos += Time.nanos() - beganNanos;
    }
  }

  @Override
  public void close() {
    difference.close();
  }
}

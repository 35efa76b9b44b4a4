package dev.hindsight.query.run;

import dev.hindsight.catalog.Shard;
import dev.hindsight.operators.fragment.Delivered;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.FragmentRequests;
import dev.hindsight.operators.fragment.Page;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One fragment on the tables of a part. If no holder answers it, the part's shards do, and their
 * pages take turns. Any rows that a holder gave before it was lost are left out of those.
 */
final class PartCall implements StoreCall {
  private static final int MOST_RESTARTS = 4;

  private final QueryRun run;
  private final List<Shard> shards;
  private final Fragment fragment;
  private final byte[] request;

  /** Null once the shards have been asked. */
  private @Nullable ShardCall onTables;

  /** The calls to shards that have pages to come, in the order of their turns. */
  private final Deque<ShardCall> onShards = new ArrayDeque<>(0);

  /** Null unless rows had been taken when the shards were asked. */
  private @Nullable Delivered delivered;

  private int restarts;

  PartCall(QueryRun run, Destination to, Fragment fragment, byte[] request, long keyTerms) {
    this.run = run;
    this.fragment = fragment;
    this.request = request;
    shards = to.shards();
    onTables = ShardCall.onHolders(run, to, fragment, request, keyTerms);
  }

  @Override
  public List<Shard> shards() {
    return shards;
  }

  @Override
  public boolean isFinished() {
    return onTables == null ? onShards.isEmpty() : onTables.isFinished();
  }

  @Override
  public void readAhead(int rows) {
    if (onTables != null) {
      onTables.readAhead(rows);
    }
    onShards.forEach(call -> call.readAhead(rows));
  }

  @Override
  public Page page(int rows) {
    if (onTables != null) {
      try {
        return onTables.page(rows);
      } catch (HolderPolicy.Unserved _) {
        fallBack(onTables);
      }
    }
    return pageOfShards(rows);
  }

  private void fallBack(ShardCall failed) {
    onTables = null;
    delivered = failed.handOver();
    if (delivered != null && shards.size() > 1) {
      delivered.expectSeveral();
    }
    run.lostTablesOf(store());
    try {
      askShards();
    } finally {
      run.calls().closeWith(this);
    }
  }

  /** Each gets all the keys, so that its pages number them as the holder's did. */
  private void askShards() {
    onShards.forEach(ShardCall::close);
    onShards.clear();
    if (delivered != null) {
      ShardCall.startAfresh(run, delivered, store());
    }
    for (Shard shard : shards) {
      byte[] own =
          FragmentRequests.readdressed(
              request,
              shard.id(),
              run.query().catalog().lastCommit(shard.id()),
              run.query().deadline().remainingMillis());
      onShards.add(ShardCall.onReplicas(run, shard, fragment, own, 0));
    }
  }

  private Page pageOfShards(int rows) {
    Page page = onShards.element().page(rows);
    while (delivered != null && onShards.element().restarts() > 0) {
      // That page lacks rows, and only a whole one can be compared with what was taken.
      if (++restarts > MOST_RESTARTS) {
        throw ShardCall.cutShort(run, store(), "its replicas keep failing midway");
      }
      askShards();
      page = onShards.element().page(rows);
    }
    ShardCall call = onShards.remove();
    if (!page.isLast()) {
      onShards.add(call);
    }
    if (delivered != null) {
      delivered.admit(page);
    }
    if (!onShards.isEmpty()) {
      page.markContinued();
    } else if (delivered != null && !delivered.isBorneOut()) {
      throw ShardCall.cutShort(
          run, store(), "a node was lost midway, and the next chose other rows");
    } else {
      close();
    }
    return page;
  }

  @Override
  public void stop() {
    while (!isFinished() && !isBorneOut()) {
      page(run.federation().limits().pageRows());
    }
    close();
  }

  private boolean isBorneOut() {
    if (onTables != null) {
      return onTables.isBorneOut();
    }
    return (delivered == null || delivered.isBorneOut())
        && onShards.stream().allMatch(ShardCall::isBorneOut);
  }

  @Override
  public void close() {
    if (onTables != null) {
      onTables.close();
    }
    onShards.forEach(ShardCall::close);
    onShards.clear();
    if (delivered != null) {
      delivered.close();
      delivered = null;
    }
  }
}

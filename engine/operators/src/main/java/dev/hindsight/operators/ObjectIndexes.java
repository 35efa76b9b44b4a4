package dev.hindsight.operators;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.quads.ShardView;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ObjectIndex} of each block that is scanned more than once, as far as memory allows.
 */
final class ObjectIndexes implements MemoryAccount.Cache {
  static final ObjectIndexes PROCESS = new ObjectIndexes(MemoryAccount.PROCESS);

  /** They take at most one part in so many of the account. */
  private static final int PARTS = 8;

  private final MemoryAccount account;
  private final Doorkeeper doorkeeper = new Doorkeeper();

  /** None makes way for another, or a scan that is too large for them would build each in vain. */
  private final Cache<Object, ObjectIndex> byBlock =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofMinutes(20))
          .maximumWeight(Long.MAX_VALUE)
          .<Object, ObjectIndex>weigher((_, index) -> bytesFor(index.objects.length))
          .build();

  private volatile long bytes;

  private ObjectIndexes(MemoryAccount account) {
    this.account = account;
    account.include(this);
  }

  private static int bytesFor(int objects) {
    return 200 + ObjectIndex.BYTES_PER_OBJECT * objects;
  }

  @Nullable ObjectIndex of(ShardView.Block block) {
    ObjectIndex index = byBlock.getIfPresent(block.identity());
    if (index == null
        && doorkeeper.again(System.identityHashCode(block.identity()))
        && weigh() + bytesFor(block.mostObjects())
            <= Math.min(account.limitBytes() / PARTS, account.roomBytes())) {
      index = new ObjectIndex(block);
      byBlock.put(block.identity(), index);
      weigh();
    }
    return index;
  }

  private long weigh() {
    byBlock.cleanUp();
    bytes = byBlock.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    return bytes;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public void shed(long wanted) {
    byBlock.invalidateAll();
    weigh();
  }
}

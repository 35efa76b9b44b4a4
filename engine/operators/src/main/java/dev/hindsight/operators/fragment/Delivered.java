package dev.hindsight.operators.fragment;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.operators.Plan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one fragment that a gateway has taken, so that another replica can supply the rest.
 *
 * <p>Replicas hold the same rows in different orders, so a position would mean nothing to the next.
 * Instead each row leaves a keyed 128-bit fingerprint, and the next replica's rows are dropped as
 * often as they were taken. Once every row taken has been met again, the rows taken and those still
 * to come are together exactly that replica's answer, even if the fragment was free to choose.
 *
 * <p>Replicas seldom fail, so the first few pages are just kept, and fingerprinted if need be.
 *
 * <p>A plain LIMIT need not meet them again: any rows of its input will do, up to its number.
 */
public final class Delivered implements AutoCloseable {
  private static final long NO_LIMIT = -1;

  /** A fingerprint, then one more than the times that it is owed; all 0 if free. */
  private static final int SLOT_LONGS = 3;

  private static final int MOST_KEPT_BYTES = 4 << 20;

  private final Hasher128 hasher = Hashing.xxh3_128(ThreadLocalRandom.current().nextLong());
  private final Fragment fragment;
  private final Path scratch;
  private final MemoryAccount.Holding memory;

  /** The pages that have no fingerprints yet, or null once all pages get them. */
  private @Nullable List<Page> keptPages = new ArrayList<>();

  private long keptBytes;

  /** Every fingerprint taken, or null once there was no room for one. */
  private @Nullable SpillingLongs taken;

  private @Nullable SpillingLongs table;
  private long owed;

  /** What the fingerprints and the slots should add up to, since a file may be damaged. */
  private long takenSum;

  private long tableSum;

  /** The rows that a plain LIMIT still allows, or {@link #NO_LIMIT}. */
  private long allowed;

  public Delivered(Fragment fragment, Path scratch, MemoryAccount account) {
    memory = account.open();
    this.fragment = fragment;
    this.scratch = scratch;
    taken = new SpillingLongs(scratch);
    allowed =
        !fragment.distinct()
                && fragment.plan() instanceof Plan.Window(Plan input, long offset, long limit)
                && offset == 0
                && isFixed(input)
            ? limit
            : NO_LIMIT;
  }

  /** Whether every replica surely makes the same rows, or a leading part of them in order. */
  private static boolean isFixed(Plan plan) {
    return switch (plan) {
      case Plan.Match _,
          Plan.Filter _,
          Plan.Membership _,
          Plan.Bind _,
          Plan.Values _,
          Plan.Closure _,
          Plan.Reaches _ ->
          true;
      case Plan.Sequence(var stages) -> stages.stream().allMatch(stage -> isFixed(stage.plan()));
      case Plan.Union(var branches) -> branches.stream().allMatch(Delivered::isFixed);
      case Plan.LeftJoin join -> isFixed(join.right());
      case Plan.Exists exists -> isFixed(exists.pattern());
      case Plan.HashJoin join -> isFixed(join.right());
      case Plan.ValueJoin join -> isFixed(join.right());
      case Plan.Minus minus -> isFixed(minus.right());
      case Plan.Order order -> isFixed(order.input());
      case Plan.Distinct distinct -> isFixed(distinct.input());
      default -> false;
    };
  }

  /** Drops from an unread page the rows that an earlier replica gave, and notes the others. */
  public void admit(Page page) {
    keptBytes += page.bytes();
    if (keptPages != null
        && keptBytes <= MOST_KEPT_BYTES
        && !memory.account().isShort()
        && memory.tryResize(keptBytes)) {
      keptPages.add(page.unread());
    } else {
      noteKept();
      note(page);
    }
  }

  private void noteKept() {
    List<Page> pages = keptPages;
    keptPages = null;
    if (pages != null) {
      pages.forEach(this::note);
      memory.close();
    }
  }

  private void note(Page page) {
    if (taken == null && table == null) {
      return;
    }
    long[] prints = page.fingerprints(hasher, fragment.outputs().length);
    int kept = prints.length;
    SpillingLongs slots = table;
    if (slots != null && (owed > 0 || allowed != NO_LIMIT)) {
      BitSet unwanted = new BitSet();
      kept = slots.use(() -> settle(slots, prints, unwanted));
      page.drop(unwanted);
    }
    allowed -= allowed == NO_LIMIT ? 0 : kept / 2;
    for (int at = 0; at < kept; at += 2) {
      takenSum += check(prints[at], prints[at + 1], 1);
    }
    if (taken != null && !taken.add(prints, kept)) {
      taken.close();
      taken = null;
    }
  }

  /**
   * Prepares for the rows of several shards. Each applies a LIMIT for itself, so all are needed.
   */
  public void expectSeveral() {
    noteKept();
    allowed = NO_LIMIT;
  }

  /** Whether every row has been noted. */
  public boolean isComplete() {
    return taken != null;
  }

  /** Prepares for another replica's first page, and says whether there was room to. */
  public boolean startAfresh() {
    noteKept();
    if (table != null) {
      table.close();
    }
    SpillingLongs slots = new SpillingLongs(scratch);
    table = slots;
    SpillingLongs prints = taken;
    // Two longs for each row, and half as many slots again as rows.
    if (prints == null || !slots.addZeros(SLOT_LONGS * (prints.size() * 3 / 4 + 1))) {
      return false;
    }
    owed = slots.use(() -> owe(slots, prints));
    return true;
  }

  /**
   * Whether the rows taken from earlier replicas are known to fit with those of the present one.
   */
  public boolean isBorneOut() {
    if (owed > 0 && allowed == NO_LIMIT) {
      return false;
    }
    SpillingLongs slots = table;
    if (slots != null) {
      requireIntact(slots.use(() -> sum(slots)) == tableSum);
    }
    return true;
  }

  @Override
  public void close() {
    memory.close();
    Stream.of(taken, table).filter(Objects::nonNull).forEach(SpillingLongs::close);
  }

  private long owe(SpillingLongs slots, SpillingLongs prints) {
    long rows = 0;
    long sum = 0;
    tableSum = 0;
    for (long at = 0; at < prints.size(); at += 2) {
      long high = prints.get(at);
      long low = prints.get(at + 1);
      sum += check(high, low, 1);
      long slot = find(slots, high, low);
      long count = slots.get(slot + 2);
      // A replica may leave repeats out of a distinct fragment, so each is owed once.
      if (count == 0 || !fragment.distinct()) {
        set(slots, slot, high, low, count, Math.max(1, count) + 1);
        rows++;
      }
    }
    requireIntact(sum == takenSum);
    return rows;
  }

  private void set(SpillingLongs slots, long slot, long high, long low, long from, long to) {
    slots.set(slot, high);
    slots.set(slot + 1, low);
    slots.set(slot + 2, to);
    tableSum += check(high, low, to) - check(high, low, from);
  }

  private static long sum(SpillingLongs slots) {
    long sum = 0;
    for (long slot = 0; slot < slots.size(); slot += SLOT_LONGS) {
      sum += check(slots.get(slot), slots.get(slot + 1), slots.get(slot + 2));
    }
    return sum;
  }

  private static long check(long high, long low, long count) {
    return count == 0 ? 0 : Hashing.xxh3_64().hashLongLongLongToLong(high, low, count);
  }

  private static void requireIntact(boolean intact) {
    if (!intact) {
      throw new HindsightException(
          ErrorCode.CORRUPT, "the gateway's notes on a long result were damaged");
    }
  }

  /**
   * Marks the rows that are owed or too many, moves the others' fingerprints up, and returns their
   * length.
   */
  private int settle(SpillingLongs slots, long[] prints, BitSet unwanted) {
    int kept = 0;
    for (int at = 0; at < prints.length; at += 2) {
      long slot = find(slots, prints[at], prints[at + 1]);
      long count = slots.get(slot + 2);
      if (count > 1) {
        set(slots, slot, prints[at], prints[at + 1], count, count - 1);
        owed--;
        unwanted.set(at / 2);
      } else if (kept / 2 == allowed) {
        unwanted.set(at / 2);
      } else {
        prints[kept++] = prints[at];
        prints[kept++] = prints[at + 1];
      }
    }
    return kept;
  }

  /** The index of a fingerprint's slot, or of the free one where it belongs. */
  private static long find(SpillingLongs slots, long high, long low) {
    long longs = slots.size();
    long slot = SLOT_LONGS * Math.floorMod(high, longs / SLOT_LONGS);
    while (slots.get(slot + 2) != 0 && (slots.get(slot) != high || slots.get(slot + 1) != low)) {
      slot = (slot + SLOT_LONGS) % longs;
    }
    return slot;
  }
}

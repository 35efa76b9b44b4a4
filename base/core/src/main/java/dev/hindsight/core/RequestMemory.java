package dev.hindsight.core;

import java.util.ArrayList;
import java.util.List;

/** All that one request holds, which is judged as one owner. For one thread at a time. */
public final class RequestMemory extends MemoryAccount implements AutoCloseable {
  /** A request that holds more than its pages take is gathering rows. */
  private static final long GATHERING_BYTES = 4 << 20;

  /** About what a sort or a grouping holds at its peak, though it moves to disk early. */
  private static final long SPILLING_BYTES = 64 << 20;

  private final List<Holding> kept = new ArrayList<>(0);

  /** It is charged no less than this. */
  private volatile long advanceBytes;

  private volatile boolean answering;

  private volatile boolean passes;
  private long passingBytes;

  public RequestMemory(MemoryAccount process) {
    this(process, false);
  }

  private RequestMemory(MemoryAccount process, boolean passes) {
    super(process, process.limitBytes());
    this.passes = passes;
  }

  /** For a request that waits for no client until it {@linkplain #linger lingers}. */
  public static RequestMemory passing(MemoryAccount process) {
    return new RequestMemory(process, true);
  }

  /** A holding that ends with the request, or with the run of it that has taken it. */
  public Holding hold() {
    kept.add(open());
    return kept.getLast();
  }

  /** How many have been {@linkplain #hold taken}. */
  public int holdings() {
    return kept.size();
  }

  /** Ends all but the first so many holdings, and any answer that has begun. */
  public void rewindTo(int holdings) {
    while (kept.size() > holdings) {
      kept.removeLast().close();
    }
    answering = false;
  }

  /**
   * Sets aside what the request is likely to need, so that it is refused now and not halfway. No
   * guess takes more than half of the account.
   */
  public void expect(long bytes) {
    if (!tryExpect(bytes)) {
      throw spent();
    }
  }

  /** The same, saying whether there was room. */
  public boolean tryExpect(long bytes) {
    long wanted = Math.min(bytes, limitBytes() / 2);
    long more = wanted - charge(held.get());
    if (more > 0) {
      if (!root.take(more, wanted)) {
        return false;
      }
      advanceBytes = wanted;
      recount();
    }
    return true;
  }

  /** Says that what it holds may stay for as long as its client pleases. */
  public void linger() {
    passes = false;
    recount();
  }

  /** Says that it waits for its client no longer. */
  public void pass() {
    passes = true;
    recount();
  }

  /** What others hold that may not come back soon, such as answers that wait to be read. */
  private long lastingBytes() {
    return root.held.get() - root.passing.get() - (passes ? 0 : chargedBytes());
  }

  private synchronized void recount() {
    long now = passes ? chargedBytes() : 0;
    if (now != passingBytes) {
      root.passing.addAndGet(now - passingBytes);
      passingBytes = now;
    }
  }

  /** Whether so much will be free once the requests that are at work have ended. */
  public boolean willHaveRoom(long bytes) {
    return lastingBytes() + bytes <= root.largeLimit();
  }

  /** Whether others hold so much, and for so long, that a new long answer is better refused. */
  public boolean isCrowdedOut() {
    return !willHaveRoom(root.largeLimit() / 4);
  }

  public boolean isGathering() {
    return held.get() > GATHERING_BYTES;
  }

  /** Whether it has begun to gather rows, and others leave too little room to see that through. */
  public boolean isUnlikelyToFit() {
    return isGathering() && isCrowdedOut() && !willHaveRoom(SPILLING_BYTES);
  }

  /**
   * Begins a long answer, which from then on can only be broken off. So it gets room to grow, and
   * goes before requests that can still be refused.
   */
  public void beginAnswer(long roomBytes) {
    expectNothing();
    expect(held.get() + roomBytes);
    answering = true;
  }

  public boolean isAnswering() {
    return answering;
  }

  /** What it holds or has set aside. */
  public long chargedBytes() {
    return charge(held.get());
  }

  private long charge(long total) {
    return Math.max(total, advanceBytes);
  }

  /** Changes what it holds, and gives the change in its charge. */
  private synchronized long change(long more) {
    long total = held.addAndGet(more);
    return charge(total) - charge(total - more);
  }

  @Override
  boolean take(long more, long ownerBytes) {
    long beyond = change(more);
    boolean granted =
        beyond == 0
            || root.take(beyond, chargedBytes())
            || (answering && root.takeUrgently(beyond));
    // They differ only if the advance has ended meanwhile.
    long unbooked = granted ? 0 : beyond + change(-more);
    if (unbooked != 0) {
      root.book(unbooked);
    }
    recount();
    return granted;
  }

  @Override
  void book(long change) {
    root.book(change(change));
    recount();
  }

  @Override
  public void close() {
    kept.forEach(Holding::close);
    expectNothing();
  }

  /** Gives up what was set aside and is not in use. A worker may be charging it meanwhile. */
  public void expectNothing() {
    if (advanceBytes > 0) {
      root.book(-endAdvance());
      recount();
    }
  }

  private synchronized long endAdvance() {
    long unused = chargedBytes() - held.get();
    advanceBytes = 0;
    return unused;
  }
}

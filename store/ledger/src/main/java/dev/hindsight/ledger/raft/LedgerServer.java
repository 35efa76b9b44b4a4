package dev.hindsight.ledger.raft;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a ledger member in a folder. Its thread takes the member through a suspect start, and
 * through another whenever Ratis fails, setting aside a folder that is proven to be corrupt.
 */
public final class LedgerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerServer.class);
  private static final long JOIN_STEP_MILLIS = 20;
  private static final long STEP_MILLIS = 250;
  private static final int QUICK_JOIN_STEPS = 500;
  private static final int TRIES_BEFORE_SETTING_ASIDE = 2;
  private static final long RESTART_MILLIS = 1_000;

  private final MemberCalls members;
  private final MemberFolder folder;
  private final Layout firstLayout;
  private final Witnesses witnesses;
  private final Courier courier;
  private final long entriesPerSnapshot;
  private final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();
  private final AtomicReference<Member.@Nullable Waiver> waiver = new AtomicReference<>();

  /**
   * The newest layout that any node has said it knows. Such a node need not be one that is asked.
   */
  private final LongAccumulator epochInUse = new LongAccumulator(Math::max, 0);

  private final Semaphore nudges = new Semaphore(0);
  private final Thread thread = Thread.ofPlatform().name("ledger").daemon().unstarted(this::run);
  private volatile @Nullable Member member;
  private volatile boolean closed;

  private LedgerServer(
      MemberCalls members,
      MemberFolder folder,
      Layout firstLayout,
      Witnesses witnesses,
      Courier courier,
      long entriesPerSnapshot) {
    this.courier = courier;
    this.witnesses = witnesses;
    this.members = members;
    this.folder = folder;
    this.firstLayout = firstLayout;
    this.entriesPerSnapshot = entriesPerSnapshot;
  }

  /**
   * Returns at once. The member needs no port of its own.
   *
   * @param members the names of all members, this node among them; the same list on each
   * @param firstLayout used only by a ledger that has never run
   */
  public static LedgerServer start(
      Path folder,
      List<String> members,
      Network network,
      Layout firstLayout,
      Witnesses witnesses,
      Courier courier) {
    return start(
        folder,
        members,
        network,
        firstLayout,
        witnesses,
        courier,
        RaftSettings.ENTRIES_PER_SNAPSHOT,
        MemberFolder.Room.OF_DISK);
  }

  static LedgerServer start(
      Path folder,
      List<String> members,
      Network network,
      Layout firstLayout,
      Witnesses witnesses,
      Courier courier,
      long entriesPerSnapshot,
      MemberFolder.Room room) {
    if (!members.contains(network.self())) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, network.self() + " is not one of the ledger's members " + members);
    }
    try {
      LedgerServer server =
          new LedgerServer(
              new MemberCalls(network, members),
              new MemberFolder(folder, room),
              firstLayout,
              witnesses,
              courier,
              entriesPerSnapshot);
      network.serve(Service.LEDGER, server::handle);
      server.thread.start();
      return server;
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "cannot use " + folder + " for the ledger: " + failure, failure);
    }
  }

  /** Completes when the member first votes. It answers once the replicas have confirmed it. */
  public CompletableFuture<@Nullable Void> ready() {
    return ready;
  }

  /** Whether it votes and answers now. */
  public boolean isReady() {
    Member current = member;
    return current != null && current.isReady();
  }

  /** Whether it also leads or follows a leader, and can write its log. */
  public boolean isServing() {
    Member current = member;
    return current != null && current.isServing();
  }

  /**
   * "leader", "follower", "starting", "without a leader", "falling behind", or what it is waiting
   * for.
   */
  public String state() {
    Member current = member;
    return current == null ? "starting" : current.state();
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    if (kind == LedgerRequest.OVERRIDE) {
      waiver.set(
          new Member.Waiver(in.list(Decoder::string), in.fixed(), in.fixed(), Codec.command(in)));
      nudges.release();
      return CompletableFuture.completedFuture(new byte[0]);
    }
    if (kind == LedgerRequest.LAYOUT || kind == LedgerRequest.DOSSIER) {
      Decoder peek = new Decoder(request, 1, request.length - 1);
      epochInUse.accumulate(
          kind == LedgerRequest.LAYOUT
              ? peek.signed()
              : Dossier.Request.decode(peek).testimony().layoutEpoch());
    }
    Member current = member;
    if (current == null || waiver.get() != null) {
      throw new HindsightException(ErrorCode.NOT_READY, members.self() + " is starting");
    }
    return current.handle(kind, in, request);
  }

  private void run() {
    while (!closed) {
      try {
        boolean superseded;
        try (Member life = open(waiver.getAndSet(null))) {
          superseded = live(life);
        }
        if (superseded) {
          LOG.warn(
              "The other members went on without this one; its log is set aside and copied anew");
          folder.setAside();
        }
      } catch (IOException | RuntimeException failure) {
        LOG.error("The ledger member failed, and starts again", failure);
        rest(RESTART_MILLIS);
      }
    }
  }

  /**
   * Ratis reports a failing disk and a corrupt folder alike. So corruption counts as proven only if
   * two tries in a row fail, neither with an error of the system, and the disk works before and
   * after.
   */
  private Member open(Member.@Nullable Waiver granted) throws IOException {
    if (granted != null) {
      long name = folder.logName().read();
      if (name != granted.keptLog() && name != granted.newLog()) {
        folder.setAside();
      }
      folder.logName().write(granted.newLog());
    }
    for (int failures = 0; ; ) {
      boolean wasWritable = folder.isWritable();
      try {
        return new Member(
            members,
            folder,
            firstLayout,
            witnesses,
            courier,
            granted,
            epochInUse::get,
            entriesPerSnapshot);
      } catch (IOException | RuntimeException failure) {
        if (!wasWritable
            || !folder.isWritable()
            || MemberFolder.isOfTheSystem(failure)
            || failures > TRIES_BEFORE_SETTING_ASIDE) {
          throw new IOException("the ledger's disk is full or failing", failure);
        }
        if (++failures >= TRIES_BEFORE_SETTING_ASIDE) {
          LOG.warn(
              "The ledger's folder is damaged; it is set aside and copied anew from the other members: {}",
              HindsightException.of(failure).getMessage());
          folder.setAside();
        }
      }
    }
  }

  /** Returns whether its log has been superseded. */
  private boolean live(Member life) throws IOException {
    member = life;
    try {
      String logged = "";
      for (long step = 0; !closed && waiver.get() == null; step++) {
        if (!life.isAlive()) {
          throw new IOException("Ratis has stopped");
        }
        if (life.isSuperseded()) {
          return true;
        }
        if (!life.isTrusted()) {
          life.join();
        }
        if (life.isTrusted()) {
          ready.complete(null);
          life.confirm();
          life.tend();
        }
        if (!life.state().equals(logged)) {
          logged = life.state();
          LOG.info("The ledger member {} is {}", members.self(), logged);
        }
        rest(life.isReady() || step > QUICK_JOIN_STEPS ? STEP_MILLIS : JOIN_STEP_MILLIS);
      }
      return false;
    } finally {
      member = null;
    }
  }

  private void rest(long millis) {
    try {
      nudges.tryAcquire(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupted) {
      closed = true;
    }
  }

  @Override
  public void close() {
    closed = true;
    nudges.release();
    try (folder) {
      thread.join();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

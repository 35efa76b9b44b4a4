package dev.hindsight.wire;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One loop's dealings with one node: the calls that wait, the connection, and when to redial. */
final class Peer {
  private static final long FIRST_BACK_OFF_NANOS = 10_000_000;
  private static final long LAST_BACK_OFF_NANOS = 200_000_000;

  private record Call(int id, long deadlineNanos, CompletableFuture<byte[]> reply) {}

  private final PeerTable board;
  private final String name;
  private final boolean isSelf;
  private final IntObjectMap<Call> calls = new IntObjectHashMap<>();
  private int lastId;
  private @Nullable Connection connection;
  private long backOffNanos;
  private long redialAtNanos = Time.nanos();
  private String lastFailure = "";
  private boolean wasSilent;

  Peer(PeerTable board, String name) {
    this.board = board;
    this.name = name;
    this.isSelf = name.equals(board.network().self());
  }

  String name() {
    return name;
  }

  /** See {@link Network#isSilent}. */
  private boolean isSilent() {
    return connection == null
        ? wasSilent
        : connection.isSilent() || (wasSilent && !connection.wasGreeted());
  }

  void call(Service service, byte[] request, long deadlineNanos, CompletableFuture<byte[]> reply) {
    // An odd multiplier spreads ids over the map: consecutive ones would form one long probe run.
    int id = ++lastId * 0x9E3779B1;
    if (send(new Frame(Frame.Kind.CALL, service.ordinal(), id, request))) {
      calls.put(id, new Call(id, deadlineNanos, reply));
      board.sweepBy(deadlineNanos);
    } else {
      HindsightException failure = unreachable(lastFailure);
      board.loop().execute(() -> reply.completeExceptionally(failure));
    }
  }

  /** Returns false, with the reason in {@code lastFailure}, if the frame cannot go now. */
  boolean send(Frame frame) {
    if (isSelf) {
      Services services = board.network().services();
      board.loop().execute(() -> services.handle(frame, board.loop(), this::answer));
      return true;
    }
    Connection open = connection == null ? dial() : connection;
    if (open == null || (backOffNanos > 0 && open.isStalled())) {
      return false;
    }
    if (open.isFull()) {
      lastFailure = "it is not taking what was sent";
      return false;
    }
    open.send(frame);
    board.keepTicking();
    return true;
  }

  private @Nullable Connection dial() {
    if (Time.nanos() - redialAtNanos < 0) {
      return null;
    }
    NettyNetwork network = board.network();
    Address address = network.addressOf(name);
    if (address == null) {
      lastFailure = "its address is not known";
      return null;
    }
    Connection fresh = new Connection(this, address, network.knownLevel());
    connection = fresh;
    fresh.open(network.sockets(), board.loop(), network.hello(name));
    return fresh;
  }

  void answer(Frame frame) {
    HindsightException failure = frame.kind() == Frame.Kind.FAILURE ? frame.asFailure() : null;
    Call call = calls.remove(frame.id());
    if (call != null && failure != null) {
      call.reply().completeExceptionally(failure);
    } else if (call != null) {
      call.reply().complete(frame.body());
    }
  }

  void lost(Connection closed, String reason) {
    connection = null;
    lastFailure = reason;
    wasSilent = closed.isSilent();
    backOffNanos =
        closed.wasGreeted()
            ? 0
            : Math.clamp(2 * backOffNanos, FIRST_BACK_OFF_NANOS, LAST_BACK_OFF_NANOS);
    redialAtNanos = Time.nanos() + backOffNanos;
    fail(List.copyOf(calls.values()), reason);
  }

  /** Drops a connection that leads to where the node no longer is. */
  void checkAddress() {
    if (connection != null && !connection.address().equals(board.network().addressOf(name))) {
      connection.close("its address changed");
    }
    redialAtNanos = Time.nanos();
  }

  void close() {
    fail(List.copyOf(calls.values()), "this node is stopping");
    if (connection != null) {
      connection.close("this node is stopping");
    }
  }

  /** Fails the calls that are overdue, and books a sweep for the rest. */
  void sweep(long nowNanos) {
    List<Call> overdue = new ArrayList<>();
    for (Call call : calls.values()) {
      if (call.deadlineNanos() - nowNanos <= 0) {
        overdue.add(call);
      } else {
        board.sweepBy(call.deadlineNanos());
      }
    }
    fail(overdue, "no reply in time");
  }

  /** Returns whether it needs another tick. */
  boolean tick() {
    boolean waits = connection != null && connection.tick(!calls.isEmpty());
    if (waits && isSilent()) {
      board.network().foundSilent(name);
    }
    return waits;
  }

  private void fail(List<Call> failed, String reason) {
    failed.forEach(call -> calls.remove(call.id()));
    failed.forEach(call -> call.reply().completeExceptionally(unreachable(reason)));
  }

  private HindsightException unreachable(String reason) {
    return new HindsightException(ErrorCode.NODE_UNREACHABLE, name + " is unreachable: " + reason);
  }
}

package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.admission.Door;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.util.IdentityHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The queries that one loop has just refused for overload. Another query with the same head, from
 * the same address, is the same client's. So it can be judged, and given the same response, before
 * anything of it is decoded. That more than halves what a refusal costs. Only the loop may call.
 */
final class RecentRefusals {
  /** After this a request takes the usual way again, on which its token is checked. */
  private static final long KEPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MOST_KEPT = 1024;
  private static final ByteBuf QUERY_FIELD = Unpooled.wrappedBuffer("query=".getBytes(US_ASCII));

  /**
   * One refusal.
   *
   * @param response all of its bytes
   * @param count counts another like it in the metrics
   */
  record Precedent(
      RequestHead request,
      InetAddress peer,
      Door door,
      HindsightException refusal,
      byte[] response,
      Runnable count) {}

  private final IdentityHashMap<RequestFields, Precedent> byFields = new IdentityHashMap<>();
  private long sinceNanos;

  void add(Precedent precedent, long now) {
    forgetOld(now);
    if (byFields.isEmpty()) {
      sinceNanos = now;
    }
    if (byFields.size() < MOST_KEPT) {
      byFields.put(precedent.request.fields(), precedent);
    }
  }

  boolean isEmpty() {
    return byFields.isEmpty();
  }

  /** The refusal of a query like this request, if it is sure to be a query too. */
  @Nullable Precedent of(RequestHead request, ByteBuf body, InetAddress peer, long now) {
    forgetOld(now);
    Precedent known = byFields.get(request.fields());
    return known != null && known.peer.equals(peer) && isQueryLike(known.request, request, body)
        ? known
        : null;
  }

  /** No GET writes. What a POST does follows from its target and type, or from its form. */
  private static boolean isQueryLike(RequestHead query, RequestHead request, ByteBuf body) {
    if (request.fields().method().equals("GET")) {
      return request.target().equals(query.target()) || haveSamePath(query, request);
    }
    int length = QUERY_FIELD.readableBytes();
    return request.target().equals(query.target())
        && (!request.fields().mediaType().equals(Exchange.FORM)
            || ByteBufUtil.equals(body, body.readerIndex(), QUERY_FIELD, 0, length));
  }

  private static boolean haveSamePath(RequestHead first, RequestHead second) {
    int length = first.target().indexOf('?') + 1;
    return length > 0 && second.target().regionMatches(0, first.target(), 0, length);
  }

  private void forgetOld(long now) {
    if (now - sinceNanos > KEPT_NANOS && !byFields.isEmpty()) {
      byFields.clear();
    }
  }
}

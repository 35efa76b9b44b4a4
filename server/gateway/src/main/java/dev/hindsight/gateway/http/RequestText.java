package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.rdf.Compression;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request's head, and a body that is needed whole, into memory. A long body is refused by
 * its declared length, or else is spooled and waits its turn in the {@link TextQueue}.
 */
final class RequestText {
  /** A text is held as bytes and as characters, which may be wide. */
  private static final int COPIES = 3;

  static final int SHORT_BYTES = 16 << 10;

  private static final int MOST_ARRIVAL_SECONDS = 4;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Exchange exchange;
  private final MemoryAccount.Holding held;
  private TextQueue.@Nullable Place place;
  private @Nullable Future<?> watch;

  /** The text while it is whole and waits for room, since a form may hold its own timeout. */
  private IOSupplier<InputStream> waiting = InputStream::nullInputStream;

  private long likelyBytes;
  private long readBytes;
  private long readBefore;
  private long heldBefore;

  RequestText(Exchange exchange) {
    this.exchange = exchange;
    held = exchange.memory().hold();
  }

  /** Charges so much more text. A request that is too old to be refused waits for room. */
  void hold(long bytes) {
    long wanted = held.bytes() + COPIES * bytes;
    if (held.tryResize(wanted)) {
      return;
    }
    HindsightException refusal = held.refusalOf(wanted);
    if (exchange.mayRefuse() || refusal.code() != ErrorCode.OVERLOADED) {
      throw refusal;
    }
    await(() -> held.tryResize(wanted));
  }

  /** Waits for all of the body, and for room to work on it. */
  byte[] read(long declared, Path scratch) {
    String encoding =
        exchange.headerList(HttpHeaderNames.CONTENT_ENCODING).toLowerCase(Locale.ROOT);
    boolean packed = encoding.equals("gzip") || encoding.equals("x-gzip");
    if (!packed && !encoding.isEmpty() && !encoding.equals("identity")) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE, "the only Content-Encoding read is gzip");
    }
    byte[] whole = exchange.body().whole();
    if (whole != null && whole.length <= SHORT_BYTES && !packed) {
      waiting = () -> new ByteArrayInputStream(whole);
      hold(whole.length);
      return whole;
    }
    try (Spool sent = new Spool(scratch);
        Spool unpacked = new Spool(scratch)) {
      expect(declared);
      if (whole == null) {
        fill(sent, exchange.stream());
      } else {
        expect(whole.length);
        sent.add(whole);
      }
      if (packed) {
        fill(unpacked, Compression.gunzip(sent.open()));
      }
      return take(packed ? unpacked : sent);
    } catch (IOException _) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "the body is not whole, valid gzip");
    }
  }

  private void fill(Spool spool, InputStream input) throws IOException {
    try (input) {
      for (byte[] piece = input.readNBytes(Spool.PIECE_BYTES);
          piece.length > 0;
          piece = input.readNBytes(Spool.PIECE_BYTES)) {
        expect(spool.size() + piece.length);
        spool.add(piece);
        readBytes += piece.length;
        spool.breathe();
      }
    }
  }

  /** Hears that the text is at least so long. */
  private void expect(long length) {
    if (length > Exchange.MAX_TEXT_BYTES) {
      throw new HindsightException(
          ErrorCode.REQUEST_TOO_LARGE, "the request is over the limit of 32 MiB; use a bulk load");
    }
    if (length <= Math.max(SHORT_BYTES, likelyBytes)) {
      return;
    }
    likelyBytes = length;
    if (place == null) {
      place = TextQueue.PROCESS.new Place(exchange.recipient().client(), exchange.memory());
      if (exchange.mayRefuse() && !place.announce(length)) {
        throw MemoryAccount.spent();
      }
      watch = exchange.loop().scheduleWithFixedDelay(this::reweigh, 1, 1, TimeUnit.SECONDS);
    }
    place.approach(length);
  }

  /** A text stands in the way of others only if it is about to be whole. */
  private void reweigh() {
    if (place != null && readBytes - readBefore < likelyBytes / MOST_ARRIVAL_SECONDS) {
      place.dawdle(readBytes);
    } else if (place != null) {
      place.approach(likelyBytes);
    }
    readBefore = readBytes;
  }

  private byte[] take(Spool text) {
    waiting = text::open;
    TextQueue.Place own = place;
    if (own == null) {
      hold(text.size());
      return text.toArray();
    }
    stopWatching();
    own.approach(likelyBytes);
    if (!own.tryBegin()) {
      if (exchange.mayRefuse() && timeoutMillis() < Thresholds.PATIENT_MILLIS) {
        throw MemoryAccount.spent();
      }
      await(own::tryBegin);
    }
    hold(text.size());
    own.begun();
    watch = exchange.loop().scheduleWithFixedDelay(() -> settle(own), 1, 1, TimeUnit.SECONDS);
    return text.toArray();
  }

  /** One that holds its text alone has yet to be parsed, or waits to begin again. */
  private void settle(TextQueue.Place own) {
    long now = exchange.memory().heldBytes();
    own.settle(now == heldBefore && now > held.bytes());
    heldBefore = now;
  }

  private long timeoutMillis() {
    long usual = exchange.parameters().millis("timeout", Exchange.USUAL_TIMEOUT_MILLIS);
    if (!exchange.mediaType().equals(Exchange.FORM)) {
      return usual;
    }
    try (InputStream form = waiting.get()) {
      return Parameters.skim(form, "timeout").millis("timeout", usual);
    } catch (IOException failure) {
      throw Spool.noRoom(failure);
    }
  }

  private void await(BooleanSupplier room) {
    long millis = timeoutMillis();
    do {
      if (TimeUnit.NANOSECONDS.toMillis(Time.nanos() - exchange.arrivalNanos()) > millis) {
        throw Exchange.pastDeadline(millis);
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      exchange.check();
    } while (!room.getAsBoolean());
  }

  private void stopWatching() {
    if (watch != null) {
      watch.cancel(false);
    }
  }

  /** Lets the next long text begin. What this one holds stays charged until its request ends. */
  void makeWay() {
    stopWatching();
    if (place != null) {
      place.close();
    }
  }
}

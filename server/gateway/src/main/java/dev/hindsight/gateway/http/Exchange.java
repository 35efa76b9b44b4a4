package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.AdmissionPolicy;
import dev.hindsight.gateway.admission.Door;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response. It belongs to the connection's event loop. */
public final class Exchange {
  public static final String FORM = "application/x-www-form-urlencoded";

  public static final int RETRY_AFTER_SECONDS = 1;
  public static final long USUAL_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);
  static final int MAX_TEXT_BYTES = 32 << 20;

  /** In the last quarter of its time, a request is reviewed after each of so many parts of it. */
  private static final int REVIEW_PARTS = 32;

  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));
  private static final Pattern UTF_8_NAMES = Pattern.compile("(?i)\"?(utf-?8|us-ascii)\"?\\s*");
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private final ClientConnection connection;
  private final RequestHead request;
  private final RequestBody body;
  private final Response response;
  private final AnswerRoom answerRoom;
  private final RequestMemory memory = RequestMemory.passing(MemoryAccount.PROCESS);
  private final RequestText text = new RequestText(this);
  private long arrivalNanos = Time.nanos();

  /** For how long it may have waited to be read. That brings no deadline forward. */
  private long unseenNanos;

  private @Nullable Parameters parameters;
  private @Nullable HindsightException interruption;
  private @Nullable CompletableFuture<?> awaited;
  private @Nullable Deadline deadline;
  private boolean hasLeftConnection;
  private boolean hasRested;

  private @Nullable ErrorCode outcome;
  private @Nullable HindsightException failed;
  private @Nullable InetAddress forwardedClient;
  private boolean forwardedSecurely;
  private @Nullable String caller;
  private @Nullable Map<String, Object> notes;
  private @Nullable Door refusedBy;
  private Runnable countRepeat = () -> {};
  private Path scratch = TEMPORARY;
  private Supplier<@Nullable HindsightException> review = () -> null;
  private UnaryOperator<HindsightException> screen = UnaryOperator.identity();

  Exchange(ClientConnection connection, RequestHead request, long unseenNanos) {
    this.unseenNanos = unseenNanos;
    this.connection = connection;
    this.request = request;
    body = new RequestBody(connection);
    response = new Response(connection, request, memory);
    answerRoom = new AnswerRoom(this);
  }

  void checkWellFormed() {
    Throwable cause = request.fault();
    if (cause != null) {
      connection.closeAfterResponse();
      throw RequestFraming.malformed(cause);
    }
  }

  /** What the request holds, which is given up when it ends. */
  public RequestMemory memory() {
    return memory;
  }

  public Recipient recipient() {
    return answerRoom.recipient;
  }

  public AnswerRoom answerRoom() {
    return answerRoom;
  }

  void makeWayForTexts() {
    text.makeWay();
  }

  Path scratch() {
    return scratch;
  }

  /** Names the folder in which a long body may wait. */
  public void spoolIn(Path folder) {
    scratch = folder;
  }

  void holdHead() {
    text.hold(request.bytes());
  }

  public String method() {
    return request.fields().method();
  }

  /** Refuses any other method. */
  public void allow(String... methods) {
    if (!Arrays.asList(methods).contains(method())) {
      throw wrongMethod(List.of(methods));
    }
  }

  /** The refusal of a request whose method is none of these. */
  public HindsightException wrongMethod(List<String> methods) {
    String allowed = String.join(", ", methods);
    response.header(HttpHeaderNames.ALLOW, allowed);
    return new HindsightException(ErrorCode.METHOD_NOT_ALLOWED, "this request needs " + allowed);
  }

  /** The path, still URL-encoded. */
  public String path() {
    int end = request.target().indexOf('?');
    return end < 0 ? request.target() : request.target().substring(0, end);
  }

  /** The path and the query string. */
  public String target() {
    return request.target();
  }

  /** The scheme, host and port, as the client names them. */
  public String origin() {
    boolean secure =
        forwardedSecurely || connection.channel.pipeline().first() instanceof SslHandler;
    return (secure ? "https://" : "http://")
        + request.fields().headers().get(HttpHeaderNames.HOST, "localhost");
  }

  /** Any header but Content-Length. */
  public @Nullable String header(CharSequence name) {
    return RequestHead.START.contentEqualsIgnoreCase(name)
        ? request.start()
        : request.fields().headers().get(name);
  }

  /** All the lines of a header that holds a list, joined. */
  public String headerList(CharSequence name) {
    Iterator<? extends CharSequence> lines =
        request.fields().headers().valueCharSequenceIterator(name);
    String first = lines.hasNext() ? lines.next().toString() : "";
    return lines.hasNext() ? String.join(",", request.fields().headers().getAll(name)) : first;
  }

  /** The body's media type in lower case without its parameters, or the empty string. */
  public String mediaType() {
    return request.fields().mediaType();
  }

  /** The peer, unless that is a trusted proxy. */
  public InetAddress client() {
    return forwardedClient != null ? forwardedClient : peer();
  }

  public InetAddress peer() {
    return connection.peer();
  }

  /**
   * When a trusted proxy says that it received the request, by its own clock. Empty once it has
   * {@linkplain #arriveAgain rested}, which was no wait in that proxy.
   */
  public OptionalLong proxyStartNanos() {
    String start = forwardedClient == null || hasRested ? null : request.start();
    return start == null ? OptionalLong.empty() : RequestStart.nanosOf(start);
  }

  /** Takes a proxy's word for who the client is, and whether it used HTTPS. */
  public void forwardedFor(InetAddress client, boolean securely) {
    forwardedClient = client;
    forwardedSecurely = securely;
  }

  public void signedInAs(String name) {
    caller = name;
  }

  /** The caller's name, if it has been recognised. */
  public @Nullable String caller() {
    return caller;
  }

  /** What the audit log is to say of the request, beyond what its head shows. */
  public Map<String, Object> notes() {
    if (notes == null) {
      notes = new LinkedHashMap<>();
    }
    return notes;
  }

  public EventLoop loop() {
    return connection.channel.eventLoop();
  }

  public long arrivalNanos() {
    return arrivalNanos;
  }

  /** For how long its client may have waited. */
  public long ageNanos() {
    return Time.nanos() - arrivalNanos + unseenNanos;
  }

  /** See {@link Thresholds#REFUSABLE_NANOS}. */
  public boolean mayRefuse() {
    return AdmissionPolicy.isYoung(ageNanos()) && !response.isCommitted();
  }

  /** For how long its connection had been without a request. Very long if it is the first. */
  public long idleNanos() {
    return arrivalNanos - connection.answeredNanos;
  }

  /** Whether its connection was told to retry later, and did not wait. */
  public boolean ignoresRetryAfter() {
    return connection.ignoresRetryAfter(arrivalNanos);
  }

  /** Notes that it is a query which a door has refused. */
  public void refusedBy(Door door) {
    refusedBy = door;
  }

  /** Names what counts each query that is {@linkplain RecentRefusals refused by its precedent}. */
  public void countRepeatsWith(Runnable count) {
    countRepeat = count;
  }

  private void setPrecedent() {
    if (refusedBy != null
        && failed != null
        && failed.code() == ErrorCode.OVERLOADED
        && outcome == null
        && !connection.isClosing()
        && !method().equals("HEAD")) {
      byte[] body = Problem.of(failed, null);
      connection.refusals.add(
          new RecentRefusals.Precedent(
              request, peer(), refusedBy, failed, response.bytesOf(429, body), countRepeat),
          Time.nanos());
    }
  }

  public Response response() {
    return response;
  }

  /** The URL's parameters, and the form's once it is {@linkplain #addForm added}. */
  public Parameters parameters() {
    if (parameters == null) {
      parameters = new Parameters();
      int start = request.target().indexOf('?');
      if (start >= 0) {
        parameters.add(request.target().getBytes(ISO_8859_1), start + 1);
      }
    }
    return parameters;
  }

  public void addForm(byte[] form) {
    parameters().add(form, 0);
  }

  ClientConnection connection() {
    return connection;
  }

  RequestBody body() {
    return body;
  }

  /** Whether all of the body is here. */
  public boolean hasArrived() {
    return body.hasArrived();
  }

  /** The body as it comes, of any length. Reading it waits. */
  public InputStream stream() {
    RequestFraming.requireLength(request);
    response.inviteBody();
    return body;
  }

  /** Whether a proxy says that it has passed this request on. */
  boolean isProxied() {
    return Stream.of("X-Forwarded-For", "Forwarded", "Via")
        .anyMatch(request.fields().headers()::contains);
  }

  /** Waits for the whole body, which must be within the limit of a query's or update's text. */
  public byte[] bytes() {
    // A form's fields may all be in the URL.
    if (method().equals("POST") && !mediaType().equals(FORM)) {
      RequestFraming.requireLength(request);
    } else if (RequestFraming.isDeleteWithHiddenBody(request, this)) {
      connection.closeAfterResponse();
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "this DELETE may have a body, and takes none; if it has none, send it with Content-Length: 0");
    }
    // In the loop's queue it would grow too old for a quick refusal.
    return Fiber.promptly(() -> text.read(Math.max(0, request.declaredBytes()), scratch));
  }

  /** The charset that the Content-Type names, if any. */
  public @Nullable String charset() {
    return charset(headerList(HttpHeaderNames.CONTENT_TYPE));
  }

  public static @Nullable String charset(String contentType) {
    CharSequence charset = HttpUtil.getCharsetAsSequence(contentType);
    return charset == null ? null : charset.toString();
  }

  /** Decodes a body as UTF-8, which is the only encoding that SPARQL has. */
  public String text(byte[] bytes) {
    String charset = charset();
    if (charset != null && !UTF_8_NAMES.matcher(charset).matches()) {
      throw new HindsightException(ErrorCode.UNSUPPORTED_MEDIA_TYPE, "the charset must be UTF-8");
    }
    return Parameters.text(bytes, 0, bytes.length);
  }

  /** Sets when the request is interrupted, counting from its arrival. */
  public Deadline limitTo(long millis) {
    long left = millis - TimeUnit.NANOSECONDS.toMillis(Time.nanos() - arrivalNanos);
    deadline = Deadline.afterMillis(left);
    reviewAfter(REVIEW_PARTS / 4 * 3, millis);
    return deadline;
  }

  /** Many clients give up at the deadline, so a refusal must come before it. */
  private void reviewAfter(int parts, long millis) {
    if (hasLeftConnection) {
      return;
    }
    connection.timer.set(
        arrivalNanos + TimeUnit.MILLISECONDS.toNanos(millis) / REVIEW_PARTS * parts,
        () -> {
          HindsightException cause = parts == REVIEW_PARTS ? pastDeadline(millis) : objection();
          if (cause == null) {
            reviewAfter(parts + 1, millis);
          } else {
            interrupt(cause);
          }
        });
  }

  /** Names what says why a request should be given up, as its time runs out, if it should. */
  public void reviewWith(Supplier<@Nullable HindsightException> reviewer) {
    review = reviewer;
  }

  /** Only a request that is known to have had no effect is given up. */
  private @Nullable HindsightException objection() {
    return outcome == ErrorCode.WRITE_OUTCOME_UNKNOWN || response.isCommitted()
        ? null
        : review.get();
  }

  static HindsightException pastDeadline(long millis) {
    return new HindsightException(
        ErrorCode.DEADLINE, "the request ran past its deadline of " + millis / 1000.0 + " s");
  }

  /**
   * Stops the request's work. A read is answered at once. A write is answered by its handler, which
   * alone knows whether it was applied.
   */
  public void interrupt(HindsightException cause) {
    if (response.hasEnded()) {
      return;
    }
    if (deadline != null && cause.code() == ErrorCode.DEADLINE) {
      deadline.expire();
    } else if (deadline != null) {
      deadline.cancel();
    }
    if (interruption != null) {
      return;
    }
    interruption = cause;
    if (outcome == null) {
      fail(cause);
    }
    connection.wakeWriter();
    body.fail(cause);
    if (awaited != null) {
      awaited.completeExceptionally(cause);
    }
  }

  /** Gives up the answer and the deadline of a read that waits for its answer to change. */
  public void rest() {
    if (!hasLeftConnection) {
      connection.timer.clear();
    }
    deadline = null;
    refusedBy = null;
    review = () -> null;
    response.whenStalled(Runnable::run);
    answerRoom.free();
    text.makeWay();
    memory.expectNothing();
    memory.linger();
  }

  /** Ends a {@link #rest}. Deadlines, admission and metrics take it for a request that is new. */
  public void arriveAgain() {
    arrivalNanos = Time.nanos();
    unseenNanos = 0;
    hasRested = true;
    memory.pass();
  }

  /** Whether the gateway is stopping, and waits for this request to end. */
  public boolean isDraining() {
    return connection.isDraining();
  }

  public boolean isInterrupted() {
    return interruption != null;
  }

  /** Throws the cause of an interruption, if there was one. */
  public void check() {
    if (interruption != null) {
      throw interruption;
    }
  }

  /** Waits for a result, unless the request is interrupted first. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    check();
    CompletableFuture<T> own = future.copy();
    awaited = own;
    return Fiber.await(own);
  }

  /** Marks the request as a write, and says what is known of it should it fail from now on. */
  public void outcomeIfFailed(ErrorCode known) {
    outcome = known;
  }

  /** Names what takes out of any failure whatever its client may not hear. */
  public void screenFailuresWith(UnaryOperator<HindsightException> filter) {
    screen = filter;
  }

  /** Answers with an error, or breaks the connection if the answer has begun. */
  public void fail(HindsightException thrown) {
    HindsightException failure =
        screen.apply(
            thrown.code() == ErrorCode.CANCELLED && interruption != null ? interruption : thrown);
    if (failure.code() == ErrorCode.DEADLINE) {
      failure = Objects.requireNonNullElse(objection(), failure);
    }
    if (failure.code() == ErrorCode.INTERNAL && failure.getCause() != null) {
      LOG.error("{} {} failed", method(), path(), failure.getCause());
      failure = new HindsightException(ErrorCode.INTERNAL, "an internal error; see the node's log");
    }
    if (failure.code() == ErrorCode.WRITE_OUTCOME_UNKNOWN) {
      outcome = failure.code();
    } else if (outcome != null && failure.code().httpStatus() == 503) {
      failure = new HindsightException(outcome, failure.getMessage());
    }
    if (outcome != ErrorCode.WRITE_OUTCOME_UNKNOWN
        && UnseenRepeats.leaveOpen(this, failure.code())) {
      outcome = ErrorCode.WRITE_OUTCOME_UNKNOWN;
      failure = UnseenRepeats.inDoubt(failure);
    }
    if (outcome == ErrorCode.WRITE_OUTCOME_UNKNOWN) {
      failure = failure.withoutVerdict();
    }
    int status = failure.code().httpStatus();
    if (response.hasEnded()) {
      return;
    }
    failed = failure;
    response.discardUnsent();
    if (response.isCommitted() || !connection.channel.isActive()) {
      response.abort();
      return;
    }
    if (status == 429 || status == 503) {
      response.header(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
      connection.refusedNanos = Time.nanos();
    }
    byte[] problem = Problem.of(failure, outcome);
    response.header(HttpHeaderNames.CONTENT_TYPE, Problem.MEDIA_TYPE);
    response.finish(status, problem, problem.length, status == 429 && mayAwaitFlush());
  }

  /** An interrupted handler may be slow to return, and a loop that is behind to end its turn. */
  private boolean mayAwaitFlush() {
    return interruption == null && ageNanos() < Thresholds.BATCHED_REFUSAL_NANOS;
  }

  /** What is known of a write if it has failed. Null for any other request. */
  public @Nullable ErrorCode outcome() {
    return outcome;
  }

  /** The code that the request failed with, if it did. */
  public @Nullable ErrorCode failure() {
    HindsightException told = failed;
    return told == null ? null : told.code();
  }

  /** The failure that the client was told of, with its message. */
  public @Nullable HindsightException failedWith() {
    return failed;
  }

  /** Sends the rest of its answer by way of the disk. */
  void park(Object client) {
    if (!hasLeftConnection) {
      connection.park(client, scratch);
    }
  }

  /** Hands the connection on to the next request. Doing so again does nothing. */
  void leaveConnection() {
    if (hasLeftConnection) {
      return;
    }
    hasLeftConnection = true;
    setPrecedent();
    connection.timer.clear();
    if (connection.isClosing()) {
      connection.timer.disarmIfClear();
    }
    connection.endParking();
  }

  void release() {
    response.release();
    answerRoom.free();
    leaveConnection();
    memory.close();
    text.makeWay();
    body.discard();
  }
}

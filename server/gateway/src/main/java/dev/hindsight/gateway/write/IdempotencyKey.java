package dev.hindsight.gateway.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request's {@code Idempotency-Key}, if it has one, and how a repeat is recognised by it. */
public final class IdempotencyKey {
  private static final int MAX_KEY_CHARACTERS = 1024;

  /** Marks the answer to a request that an earlier one with its key has made needless. */
  private static final String REPEAT = "Hindsight-Repeat";

  private final Call call;
  private final long date;

  /** Whether gateways of an earlier release would take the key for undated. */
  private final boolean isDatedLate;

  private String request;
  private volatile boolean repeat;

  /** Whether the write makes its graph, or null if its answer does not say. */
  private @Nullable Boolean creates;

  /** The content tells this request from another with the same key. */
  IdempotencyKey(Call call, Supplier<String> content) {
    this.call = call;
    String given = call.exchange().header("Idempotency-Key");
    List<String> spellings = given == null ? List.of() : spellingsOf(call, given);
    request = given == null ? "" : identify(call, spellings, content);
    date = spellings.stream().mapToLong(KeyDates::ofClientKey).max().orElse(KeyDates.NONE);
    isDatedLate = given != null && KeyDates.ofClientKey(given) != date;
  }

  private String dated(String key) {
    return isDatedLate ? KeyDates.withLateDate(key, date) : KeyDates.withDate(key, date);
  }

  /** That under which the key is recorded, and then that of a try on the other side of level 4. */
  private static List<String> spellingsOf(Call call, String given) {
    if (given.isEmpty() || given.length() > MAX_KEY_CHARACTERS) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "an Idempotency-Key has 1 to 1,024 characters");
    }
    String normal = KeyDates.normalized(given, Time.epochMillis());
    if (normal.equals(given)) {
      return List.of(given);
    }
    return call.backend().network().level() < Release.FOURTH_LEVEL
        ? List.of(given, normal)
        : List.of(normal, given);
  }

  /** For a change that is not of the data, whose key counts in this cluster alone. */
  public static IdempotencyKey ofAdministration(Call call, Supplier<String> content) {
    Right.WRITE.check(call.rights());
    IdempotencyKey key = new IdempotencyKey(call, content);
    if (key.isGiven()) {
      String scope = RestoredState.keyScope(call.catalog());
      key.request = scope + key.request.replace(Command.Commit.ALIAS, Command.Commit.ALIAS + scope);
    }
    return key;
  }

  /** Describes a request whose body is a stream. {@link #fingerprint} adds the body. */
  public static String outlineOf(Exchange exchange) {
    return exchange.method()
        + " "
        + exchange.path()
        + Stream.of("store", "graph", "default", "delete", "base", "skip-bad", "keep-labels")
            .map(exchange.parameters()::all)
            .toList()
        + Stream.of("replace", "to", "prefix")
            .flatMap(name -> exchange.parameters().all(name).stream())
            .collect(Collectors.joining());
  }

  private static String identify(Call call, List<String> spellings, Supplier<String> content) {
    return call.backend().callers().keyHolders(call.caller()).stream()
            .flatMap(holder -> spellings.stream().map(key -> holder + " " + key))
            .map(form -> TokenSecrets.hash(form).substring(0, 32))
            .collect(Collectors.joining(Command.Commit.ALIAS))
        + " "
        + TokenSecrets.hash(content.get()).substring(0, 16);
  }

  boolean isGiven() {
    return !request.isEmpty();
  }

  /** The ledger keeps only a key's version and fingerprint, so that has the answer's status too. */
  String text() {
    return dated(isGiven() && creates() ? request + "+" : request);
  }

  void creates(boolean graph) {
    creates = graph;
  }

  /** Whether the write made its graph, or after a repeat, whether the first try did. */
  boolean creates() {
    return Boolean.TRUE.equals(creates);
  }

  /** Makes a digest of the body part of what a repeat of this request must match. */
  void fingerprint(byte[] digest) {
    request += HexFormat.of().formatHex(digest, 0, Long.BYTES);
  }

  /**
   * A name for a graph that the request makes. A repeat with the same key gets the same one, under
   * any of the prefixes.
   */
  public Term newGraph(List<String> prefixes) {
    if (!isGiven()) {
      return TermRules.iri(prefixes.getFirst() + UUID.randomUUID());
    }
    List<Term> names =
        Command.Commit.formsOf(request).stream()
            .map(form -> UUID.nameUUIDFromBytes(form.getBytes(UTF_8)))
            .flatMap(id -> prefixes.stream().map(prefix -> TermRules.iri(prefix + id)))
            .toList();
    // An earlier release may have made it, under an alias of the key, or another cluster.
    return names.stream().skip(1).filter(this::wasMade).findFirst().orElse(names.getFirst());
  }

  /** Only its store knows a graph under a prefix. The upload's size is not known yet. */
  private boolean wasMade(Term graph) {
    if (call.catalog().homes().claimOn(graph) == null) {
      return call.catalog().home(graph) != GraphHomes.NONE;
    }
    return StoreRetry.commit(call, true, () -> new Lookups(call, null).hasTriples(graph) ? 1 : 0)
        == 1;
  }

  /**
   * Runs a write and returns its version. If it fails because it has been applied already, as a
   * second MOVE would, the first one's version stands.
   */
  long unlessRepeated(LongSupplier write) {
    try {
      return write.getAsLong();
    } catch (HindsightException failure) {
      boolean ofTheData = mayLast(failure);
      boolean mayBeOtherForm = creates != null && failure.code() == ErrorCode.WRITE_NOT_APPLIED;
      if (!isGiven() || !(ofTheData || mayBeOtherForm)) {
        throw failure;
      }
      long version = recall(ofTheData).orElseThrow(() -> failure);
      repeat = true;
      call.exchange().response().header(Call.VERSION, version);
      return version;
    } finally {
      noteIfRepeat();
    }
  }

  /** Whether sending the request again may well fail in the same way. */
  static boolean mayLast(HindsightException failure) {
    return failure.code().httpStatus() < ErrorCode.OVERLOADED.httpStatus()
        || failure.code() == ErrorCode.SERVICE_FAILED;
  }

  /** Whether a write of any content has this request's key. It may block. */
  boolean isTaken() {
    try {
      return Fiber.await(call.backend().writer().recall(text())).isPresent();
    } catch (HindsightException refusal) {
      return refusal.code() == ErrorCode.BAD_REQUEST;
    }
  }

  /** The version of the first try, which may have found the graph otherwise than this one. */
  private OptionalLong recall(boolean mayFail) {
    try {
      return Fiber.await(call.backend().writer().recall(text()));
    } catch (HindsightException refusal) {
      if (creates == null || refusal.code() != ErrorCode.BAD_REQUEST) {
        if (mayFail) {
          throw refusal;
        }
        return OptionalLong.empty();
      }
      creates = !creates;
      return Fiber.await(call.backend().writer().recall(text()));
    }
  }

  /**
   * Makes a change that is not of the data, unless a request with this key has made it.
   *
   * @return the version at which the key was recorded, if there is a key
   */
  public OptionalLong once(Runnable change) {
    String key = text();
    Writer writer = call.backend().writer();
    OptionalLong earlier = isGiven() ? Fiber.await(writer.recall(key)) : OptionalLong.empty();
    if (earlier.isPresent()) {
      repeat = true;
      noteIfRepeat();
      return earlier;
    }
    change.run();
    return isGiven()
        ? OptionalLong.of(Fiber.await(writer.write(Write.EMPTY.withIdempotencyKey(key))))
        : earlier;
  }

  /**
   * Ends something once, even if a try is cut off before its key is recorded. The first try notes
   * its target under a key of its own, so a repeat that finds another, or none, has nothing to do.
   *
   * @param target tells the thing from a later one of its name; empty if there is none
   */
  public void endOnce(String target, Runnable end) {
    once(
        () -> {
          if (!isGiven() || !hadOtherTarget(target, !target.isEmpty())) {
            end.run();
          }
        });
  }

  /** For a try that has failed: whether an earlier one may have had another target. */
  public boolean mayBeForAnother(String target) {
    try {
      return isGiven() && hadOtherTarget(target, false);
    } catch (HindsightException failure) {
      // A ledger that cannot settle entries still says so if it knows the key.
      return failure.code() != ErrorCode.WRITE_NOT_APPLIED;
    }
  }

  private boolean hadOtherTarget(String target, boolean notesIt) {
    String intent =
        dated(TokenSecrets.hash(Command.Commit.formsOf(request).getFirst()) + " " + target);
    Writer writer = call.backend().writer();
    try {
      if (!notesIt) {
        Fiber.await(writer.recall(intent));
      } else {
        Fiber.await(writer.write(Write.EMPTY.withIdempotencyKey(intent)));
      }
      return false;
    } catch (HindsightException refusal) {
      if (refusal.code() != ErrorCode.BAD_REQUEST
          || refusal.getMessage().startsWith(KeyDates.TOO_EARLY)) {
        throw refusal;
      }
      return true;
    }
  }

  void markRepeat() {
    repeat = true;
  }

  /** Whether the request was answered with the version of an earlier one, and changed nothing. */
  boolean isRepeat() {
    return repeat;
  }

  private void noteIfRepeat() {
    if (repeat) {
      call.exchange().notes().put("repeat", true);
      call.exchange().response().header(REPEAT, "true");
    }
  }
}

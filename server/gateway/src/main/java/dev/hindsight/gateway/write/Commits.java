package dev.hindsight.gateway.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.admission.CommitDelay;
import dev.hindsight.gateway.audit.WriteNotes;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.Command;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What every kind of write shares: its default store, its key, the caller's rights, the commit. */
public final class Commits {
  private static final int SMALL_QUADS = 256;
  private static final long GRACE_MILLIS = 3_000;
  private static final long UNDECIDED = -1;

  private static final int MAX_KEY_CHARACTERS = 1024;

  private final Call call;
  private final Store store;
  private final @Nullable String named;
  private final RightOfWay rightOfWay;
  private final Clearings clearings;
  private String request;
  private Set<String> noted = Set.of();
  private volatile boolean repeat;

  /** Whether the write makes its graph, or null if its answer does not say. */
  private @Nullable Boolean creates;

  /**
   * Refuses a caller who may not write at all.
   *
   * @param content tells this request from another with the same idempotency key
   */
  public Commits(Call call, Supplier<String> content) {
    this.call = call;
    rightOfWay = new RightOfWay(call);
    clearings = new Clearings(call);
    Right.WRITE.check(call.rights());
    named = call.parameters().one("store");
    Catalog known = call.backend().ledger().latest();
    // A store's id and name never change, so any catalog that has the store will do.

    boolean usable = known != null && (named == null || known.layout().store(named) != null);
    Layout layout = (usable ? requireNonNull(known) : call.catalog()).layout();
    store = named == null ? layout.store(0) : call.rights().writableStore(layout, named);
    request = idempotencyKey(call, content);
  }

  /** For a change that is not of the data, whose key counts in this cluster alone. */
  public static Commits ofAdministration(Call call, Supplier<String> content) {
    Commits commits = new Commits(call, content);
    if (commits.hasKey()) {
      String scope = Inheritance.keyScope(call.catalog());
      commits.request =
          scope + commits.request.replace(Command.Commit.ALIAS, Command.Commit.ALIAS + scope);
    }
    return commits;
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

  static String idempotencyKey(Call call, Supplier<String> content) {
    String given = call.exchange().header("Idempotency-Key");
    if (given == null) {
      return "";
    }
    if (given.isEmpty() || given.length() > MAX_KEY_CHARACTERS) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "an Idempotency-Key has 1 to 1,024 characters");
    }
    return call.backend().callers().keyHolders(call.caller()).stream()
            .map(holder -> TokenSecrets.hash(holder + " " + given).substring(0, 32))
            .collect(Collectors.joining(Command.Commit.ALIAS))
        + " "
        + TokenSecrets.hash(content.get()).substring(0, 16);
  }

  boolean hasKey() {
    return !request.isEmpty();
  }

  /** The ledger keeps only a key's version and fingerprint, so that has the answer's status too. */
  private String key() {
    return hasKey() && creates() ? request + "+" : request;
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
    if (!hasKey()) {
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
    return StorePatience.commit(call, true, () -> new Lookups(call, null).hasTriples(graph) ? 1 : 0)
        == 1;
  }

  /** Where triples with no graph go, and the home of new graphs. */
  public Store store() {
    return store;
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
      if (!hasKey() || !(ofTheData || mayBeOtherForm)) {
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
  boolean isKeyTaken() {
    try {
      return Fiber.await(call.backend().writer().recall(key())).isPresent();
    } catch (HindsightException refusal) {
      return refusal.code() == ErrorCode.BAD_REQUEST;
    }
  }

  /** The version of the first try, which may have found the graph otherwise than this one. */
  private OptionalLong recall(boolean mayFail) {
    try {
      return Fiber.await(call.backend().writer().recall(key()));
    } catch (HindsightException refusal) {
      if (creates == null || refusal.code() != ErrorCode.BAD_REQUEST) {
        if (mayFail) {
          throw refusal;
        }
        return OptionalLong.empty();
      }
      creates = !creates;
      return Fiber.await(call.backend().writer().recall(key()));
    }
  }

  /**
   * Makes a change that is not of the data, unless a request with this key has made it.
   *
   * @return the version at which the key was recorded, if there is a key
   */
  public OptionalLong once(Runnable change) {
    String key = key();
    Writer writer = call.backend().writer();
    OptionalLong earlier = hasKey() ? Fiber.await(writer.recall(key)) : OptionalLong.empty();
    if (earlier.isPresent()) {
      repeat = true;
      noteIfRepeat();
      return earlier;
    }
    change.run();
    return hasKey()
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
          if (!hasKey() || !hadOtherTarget(target)) {
            end.run();
          }
        });
  }

  private boolean hadOtherTarget(String target) {
    String intent = TokenSecrets.hash(Command.Commit.formsOf(request).getFirst()) + " " + target;
    Writer writer = call.backend().writer();
    try {
      if (target.isEmpty()) {
        Fiber.await(writer.recall(intent));
      } else {
        Fiber.await(writer.write(Write.EMPTY.withIdempotencyKey(intent)));
      }
      return false;
    } catch (HindsightException refusal) {
      if (refusal.code() != ErrorCode.BAD_REQUEST) {
        throw refusal;
      }
      return true;
    }
  }

  /** Where a write puts a graph if that is new. */
  Store newHome(Write write, Term graph, Catalog catalog) {
    int given = named == null ? write.stores().newHomes().applyAsInt(graph) : GraphHomes.NONE;
    return given == GraphHomes.NONE ? store : catalog.layout().store(given);
  }

  RightOfWay rightOfWay() {
    return rightOfWay;
  }

  Write prepare(Write write) {
    return write.withNewGraphStore(named).withIdempotencyKey(key()).asStep(StandbyGate.pass(call));
  }

  /** Refuses by name a graph that the caller may not write. The writer checks once more. */
  private Write authorize(Write write, Supplier<Stream<Term>> graphs) {
    Rights rights = call.rights();
    if (rights.write() == Rights.ALL) {
      return write;
    }
    requireWritable(write.emptiedStores());
    Set<Term> checked = new HashSet<>();
    for (Iterator<Term> each = graphs.get().iterator(); each.hasNext(); Fiber.breathe()) {
      Term graph = each.next();
      if (checked.add(graph)) {
        rights.requireWrite(call.catalog(), graph, newHome(write, graph, call.catalog()));
      }
    }
    return write.allowedIn(rights.write());
  }

  /**
   * Adds all that the write has read. A write that names a store may still add to a graph that
   * exists in another, but a new graph must not go there because its name once did.
   */
  private Write conclude(Write write, Supplier<Stream<Term>> filled, Pending pending) {
    Map<Term, String> homes = new HashMap<>(write.homes());
    if (named != null) {
      Reads reads = new Reads(call, pending);
      Set<Term> checked = new HashSet<>();
      for (Iterator<Term> each = filled.get().iterator(); each.hasNext(); Fiber.breathe()) {
        Term graph = each.next();
        Integer home = call.catalog().homes().listedHome(graph);
        if (home != null && home != store.id() && checked.add(graph) && reads.existed(graph)) {
          homes.putIfAbsent(graph, call.catalog().layout().store(home).name());
        }
      }
    }
    pending.endWork();
    return write
        .unless(() -> call.deadline().isCancelled() || call.stopIfAccessEnded())
        .ifRepeated(() -> repeat = true)
        .withUnplaced(pending.unplaced().build())
        .withHomes(homes)
        .withReads(pending.hasRead() || isGuarded() ? readsOf(pending) : null);
  }

  /** Whether the ledger is told of the caller's token, and so has the last word on its end. */
  private boolean isGuarded() {
    return !call.caller().isAnonymous() && call.catalog().level() >= Release.SECOND_LEVEL;
  }

  /** All that must still hold when an attempt commits. */
  ReadSet readsOf(Pending pending) {
    Catalog catalog = call.catalog();
    ReadSet reads = pending.readSet(catalog.version());
    Rights rights = call.rights();
    if (!rights.readsAll() && reads.entries().contains(ReadSet.GRAPH_NAMES)) {
      reads =
          reads.with(
              Stream.concat(
                      reads.entries().stream().filter(entry -> !entry.equals(ReadSet.GRAPH_NAMES)),
                      Store.idsIn(rights.read()).mapToObj(ReadSet::graphNamesOf))
                  .toList());
    }
    return isGuarded()
        ? reads.under(rights.read(), call.backend().callers().grounds(call.caller(), catalog))
        : reads;
  }

  private void requireWritable(long stores) {
    call.rights()
        .require(
            (stores & ~call.rights().write()) == 0,
            "write to every store that the request changes");
  }

  /** Checks and commits one of a write's {@link Attempts}, and returns its version. */
  long commit(Write write, Pending pending) {
    Write allowed =
        authorize(
            prepare(write),
            () ->
                Stream.concat(
                    Stream.concat(write.clearedGraphs().stream(), write.homes().keySet().stream()),
                    Stream.concat(write.deletes().stream(), write.inserts().stream())
                        .map(Quad::graph)));
    Write whole =
        conclude(
            clearings.counted(
                allowed,
                pending,
                0,
                0,
                StorePatience.isLoad(call)
                    ? BulkLoad.PATIENCE_MILLIS
                    : Writer.patienceMillis(write)),
            () -> write.inserts().stream().map(Quad::graph),
            pending);
    note(allowed, null);
    rightOfWay.give(whole);
    if (StorePatience.isLoad(call)) {
      return decide(
          () -> call.backend().writer().writeAsLoad(whole, call.deadline().remainingMillis()));
    }
    return call.job().committing(storesIfSmall(whole), () -> timedCommit(whole));
  }

  /** Tells the audit log what this attempt changes, in place of what an earlier one would have. */
  private void note(Write write, @Nullable BulkLoad load) {
    Catalog known = call.backend().ledger().latest();
    Catalog catalog = known != null ? known : call.catalog();
    int size = load != null ? GraphHomes.MAX_LISTED : write.size();
    Map<String, Object> changes = Fiber.inOneGo(size, () -> WriteNotes.of(write, load, catalog));
    call.exchange().notes().keySet().removeAll(noted);
    call.exchange().notes().putAll(changes);
    noted = changes.keySet();
  }

  /** Whether the request was answered with the version of an earlier one, and changed nothing. */
  boolean isRepeat() {
    return repeat;
  }

  private void noteIfRepeat() {
    if (isRepeat()) {
      call.exchange().notes().keySet().removeAll(noted);
      call.exchange().notes().put("repeat", true);
    }
  }

  /** The mask of the stores that a small write is likely to go to. */
  private long storesIfSmall(Write write) {
    Catalog known = call.backend().ledger().latest();
    long stores = 0;
    if (known != null && write.inserts().size() + write.deletes().size() <= SMALL_QUADS) {
      for (var quads : List.of(write.inserts(), write.deletes())) {
        for (Quad quad : quads) {
          int home = known.home(quad.graph());
          stores |= home < 0 ? store.mask() : 1L << home;
        }
      }
    }
    return stores;
  }

  private long timedCommit(Write whole) {
    CommitDelay delay = call.backend().admission().writes().delay();
    delay.began(call, System.nanoTime());
    try {
      return decide(() -> call.backend().writer().write(whole));
    } finally {
      delay.ended(call, System.nanoTime());
    }
  }

  /** Commits a load in place of all that the store holds. */
  long replaceStore(BulkLoad load, Map<Term, String> homes, Pending pending) {
    if ((load.stores() & ~store.mask()) != 0) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "what replaces store %s has a graph that now lives in another".formatted(store.name()));
    }
    pending.unplaced().namedGraphs();
    pending.unplaced().graph(store.graph());
    // Nothing can be read of a fenced store. The ledger knows whether it is being salvaged.
    Write rest =
        (call.catalog().outages().fenced() & store.mask()) != 0
                || (new Reads(call, pending).graphNames(store.mask()).claimants() & store.mask())
                    != 0
            ? Write.EMPTY.emptying(store.mask())
            : Write.of(graphsOf(store, call.catalog()), List.of(), List.of());
    return commit(load, rest.withHomes(homes).bulkIn(store.mask()), pending);
  }

  /** The graphs of a store that the catalog lists. */
  public static List<Term> graphsOf(Store store, Catalog catalog) {
    return Fiber.inOneGo(
        catalog.homes().listed().size(),
        () ->
            catalog.homes().listed().entrySet().stream()
                .filter(home -> home.getValue() == store.id())
                .map(Map.Entry::getKey)
                .toList());
  }

  /** The same for a load whose inlets are closed, and what goes with it. */
  long commit(BulkLoad load, Write rest, Pending pending) {
    Write allowed =
        authorize(
            prepare(rest),
            () -> Stream.concat(rest.clearedGraphs().stream(), rest.homes().keySet().stream()));
    requireWritable(load.stores());
    Write whole =
        conclude(
            clearings.counted(
                allowed,
                pending,
                load.largeStores(),
                Write.LEAST_BULK_QUADS,
                BulkLoad.PATIENCE_MILLIS),
            () -> load.filledGraphs().stream(),
            pending);
    note(allowed, load);
    rightOfWay.give(load.stores(), whole);
    try {
      return decide(() -> load.commit(whole, call.deadline().remainingMillis()));
    } finally {
      pending.endWork(); // Replicas prepare a load before its reads are checked.
    }
  }

  /** Drops a graph that must exist, and returns the version. */
  public long drop(Term graph) {
    return Attempts.run(
        call,
        this,
        pending -> {
          if (!new Reads(call, pending).existed(graph)) {
            throw call.rights().noGraph(call.catalog(), graph);
          }
          return commit(Write.of(List.of(graph), List.of(), List.of()), pending);
        });
  }

  /** Makes the store the home of all new graphs under a prefix, and returns the version. */
  public long claim(GraphPrefix prefix) {
    StandbyGate.pass(call);
    call.exchange().notes().putAll(Map.of("store", store.name(), "prefix", prefix.toString()));
    // The ledger cannot tell this from a salvage's own claim, and that one's load would release it.
    OutageGate.requireInService(call.catalog(), store.mask());
    GraphHomes.Claim claim = new GraphHomes.Claim(prefix, store.id());
    return unlessRepeated(() -> decide(() -> call.backend().writer().claim(claim, key())));
  }

  /**
   * Starts a commit and waits for its end, even a little past the deadline, to know the outcome.
   */
  private long decide(Supplier<CompletableFuture<Long>> commit) {
    Exchange exchange = call.exchange();
    call.checkAccess();
    exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    try {
      long patience = Math.max(0, call.deadline().remainingMillis()) + GRACE_MILLIS;
      CompletableFuture<Long> outcome = commit.get().copy();
      // The loop's own timer, since any other would wake a thread twice for each write.
      Future<?> timer =
          exchange
              .loop()
              .schedule(() -> outcome.complete(UNDECIDED), patience, TimeUnit.MILLISECONDS);
      outcome.whenComplete((_, _) -> timer.cancel(false));
      long version = Fiber.await(outcome);
      if (version == UNDECIDED) {
        throw new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN,
            "the write may or may not be applied: its commit ran past the deadline");
      }
      exchange.response().header(Call.VERSION, version);
      return version;
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN
          && failure.code() != ErrorCode.INTERNAL) {
        exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
      }
      if (failure.code() == ErrorCode.BAD_REQUEST
          && Stream.of(Standby.REFUSAL, Standby.RETIREMENT)
              .anyMatch(failure.getMessage()::contains)) {
        // The ledger knew it before this gateway.
        throw new HindsightException(ErrorCode.STANDBY, failure.getMessage(), failure);
      }
      if (failure.getMessage().contains(Outages.HOMES_UNKNOWN)) {
        // The ledger names no store, since it does not know who may hear of one.
        OutageGate.requireInService(call.catalog(), call.rights().read());
      }
      throw failure;
    }
  }
}

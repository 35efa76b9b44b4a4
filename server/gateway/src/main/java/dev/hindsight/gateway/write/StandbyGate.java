package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.HandoverLease;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only its follower write to a standby. This refuses early and in plain words; the ledger has
 * the last word on every write of quads.
 */
public final class StandbyGate {
  /**
   * The headers of the follower's requests: the state that it expects, and the one that it leaves.
   */
  public static final AsciiString FROM = AsciiString.cached("Hindsight-Standby-From");

  public static final AsciiString TO = AsciiString.cached("Hindsight-Standby-To");

  /** With a step that has no data, the address at which a promotion looks for the primary. */
  public static final AsciiString PRIMARY = AsciiString.cached("Hindsight-Standby-Primary");

  /** With {@link #PRIMARY}, the addresses to try next, with spaces between. Kept from level 3. */
  public static final AsciiString PRIMARY_GATEWAYS =
      AsciiString.cached("Hindsight-Standby-Primary-Gateways");

  /** With a step that has no data, it asks for a {@link HandoverLease} for the primary. */
  public static final AsciiString LEASE = AsciiString.cached("Hindsight-Standby-Lease");

  private static final String PRIMARY_SETTING = Standby.SETTING + "/primary";

  private StandbyGate() {}

  /** Refuses a change of the data or lets it pass, and gives its step if it is the follower's. */
  public static Standby.@Nullable Step pass(Call call) {
    Standby to = state(call, TO);
    Catalog known = call.backend().ledger().latest();
    // Most writes take no snapshot.
    if (to == null && known != null && !Standby.isFollowing(known)) {
      awaitOldPrimary(call, known);
      return null;
    }
    return judge(call, to);
  }

  /** Refuses a change of a setting that travels with the data, by the call's own snapshot. */
  static void passSetting(Call call) {
    Catalog snapshot = call.catalog();
    if (Standby.isRetired(snapshot)) {
      throw new HindsightException(ErrorCode.STANDBY, Standby.RETIREMENT);
    }
    Standby to = state(call, TO);
    // The follower of an earlier release does not mark these requests as its own.
    if (to != null || snapshot.level() >= Release.FOURTH_LEVEL || !Standby.isFollowing(snapshot)) {
      judge(call, to);
    }
  }

  private static Standby.@Nullable Step judge(Call call, @Nullable Standby to) {
    Standby.Step step = to == null ? null : new Standby.Step(state(call, FROM), to);
    if (step != null) {
      call.rights().requireAdmin();
    }
    String objection = Standby.objection(call.catalog(), step);
    if (objection != null) {
      throw new HindsightException(ErrorCode.STANDBY, objection);
    }
    if (step == null) {
      awaitOldPrimary(call, call.catalog());
    }
    return step;
  }

  private static void awaitOldPrimary(Call call, Catalog promoted) {
    if (promoted.settings().containsKey(HandoverLease.SETTING)) {
      call.awaitServer(
          "the old primary to stop answering",
          () -> call.exchange().await(call.backend().handover().expiry()));
    }
  }

  private static @Nullable Standby state(Call call, AsciiString header) {
    String text = call.exchange().header(header);
    return text == null ? null : Standby.parse(text);
  }

  /** The mask of the stores that a follower's load empties first. */
  static long emptied(Call call) {
    List<String> names = call.parameters().all("empty");
    if (!names.isEmpty() && pass(call) == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'empty' is only for a standby's follower; use replace=true");
    }
    return Store.maskOf(
        names.stream()
            .map(name -> call.rights().writableStore(call.catalog().layout(), name).id())
            .toList());
  }

  /**
   * Answers with the state.
   *
   * @param unwritable gives the mask of the stores that take no writes
   */
  public static void show(Call call, Supplier<CompletableFuture<Long>> unwritable) {
    Map<String, Object> answer = describe(Standby.of(call.catalog()));
    String primary = call.catalog().settings().get(PRIMARY_SETTING);
    if (primary != null && call.rights().admin() == Rights.ALL) {
      List<String> addresses = List.of(primary.split(" ", -1));
      answer.put("primary", addresses.getFirst());
      answer.put("primaryGateways", addresses.subList(1, addresses.size()));
    }
    if (Standby.isFollowing(call.catalog())) {
      long down = call.exchange().await(unwritable.get()) & call.rights().read();
      answer.put(
          "unavailable",
          call.catalog().layout().liveStores().stream()
              .filter(store -> (down & store.mask()) != 0)
              .map(Store::name)
              .toList());
    }
    call.exchange().response().json(200, answer);
  }

  /** Makes a step that has no data. */
  public static void step(Call call) {
    Exchange exchange = call.exchange();
    Standby.Step step = state(call, TO) == null ? null : pass(call);
    if (step == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "use 'hindsight restore --follow' or 'hindsight promote'");
    }
    if (step.from() == null && !step.to().isRetired()) {
      RestoredState.separateKeys(call);
    }
    exchange.notes().put("standby", Standby.text(step.to()));
    exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    Fiber.await(call.backend().writer().write(Write.EMPTY.asStep(step)));
    String primary = exchange.header(PRIMARY);
    if (primary != null) {
      String others = exchange.header(PRIMARY_GATEWAYS);
      if (others != null && call.catalog().level() >= Release.THIRD_LEVEL) {
        primary += " " + others;
      }
      exchange.notes().put("primary", primary);
      SettingWriter.note(call, PRIMARY_SETTING, primary);
    }
    Map<String, Object> answer = describe(step.to());
    // A gateway of an earlier level would not hold its writes back.
    if (exchange.header(LEASE) != null && call.catalog().level() >= Standby.LEVEL) {
      SettingWriter.note(call, HandoverLease.SETTING, "given");
      // Another promotion may have come first, and writes after it.
      answer.put("leased", Standby.isFollowing(call.renewCatalog()));
    } else if (!step.to().following()
        && call.catalog().settings().containsKey(HandoverLease.SETTING)) {
      // The wait begins now, so that a later write need not make it.
      var _ = call.backend().handover().expiry();
    }
    exchange.response().json(200, answer);
  }

  private static Map<String, Object> describe(@Nullable Standby state) {
    Map<String, Object> answer =
        Json.object("standby", state != null && state.following(), "state", Standby.text(state));
    if (state != null && state.version() != Standby.NOTHING) {
      answer.put("through", state.version());
      answer.put("time", Instant.ofEpochMilli(state.millis()).toString());
    }
    return answer;
  }
}

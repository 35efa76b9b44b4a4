package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Changes a setting for a request. For the call's own fiber.
 *
 * <p>The ledger takes the change only while the caller's token, the standby's state and the setting
 * itself are as they were when it was worked out. Otherwise it is worked out again. From level 4,
 * the request's idempotency key is recorded in the same entry.
 */
public final class SettingWriter {
  /** Works out a setting's next value, or refuses the request. It may be asked several times. */
  public interface Edit {
    /** Null or the empty string stands for no value. */
    @Nullable String apply(Catalog snapshot, @Nullable String before);
  }

  /**
   * What a request has done.
   *
   * @param created whether the setting had no value before. It is false for a repeat
   */
  public record Result(long version, boolean created) {}

  private final Call call;
  private final String setting;
  private final IdempotencyKey key;
  private long version;
  private boolean created;

  private SettingWriter(Call call, String setting, String body) {
    this.call = call;
    this.setting = setting;
    Exchange exchange = call.exchange();
    key =
        new IdempotencyKey(
            call, () -> IdempotencyKey.outlineOf(exchange) + call.parameters().all("owner") + body);
  }

  /**
   * Changes a setting that travels with the data, unless a request with the same key has done so. A
   * standby takes it only from its follower, and a retired primary from nobody.
   *
   * @param body tells the request from another with the same key, path and parameters
   */
  public static Result change(Call call, String setting, String body, Edit edit) {
    SettingWriter writer = new SettingWriter(call, setting, body);
    long version = writer.key.unlessRepeated(() -> writer.changeOnce(edit));
    call.exchange().response().header(Call.VERSION, version);
    return new Result(version, writer.created && !writer.key.isRepeat());
  }

  /** Sets what a standby or a restored cluster notes of itself, beside the request's own change. */
  static void note(Call call, String setting, String value) {
    var _ =
        whileOutdated(
            call, snapshot -> amend(call, new Change.Setting(setting, value), List.of(), ""));
  }

  private long changeOnce(Edit edit) {
    if (key.isGiven() && call.catalog().level() < Release.FOURTH_LEVEL) {
      OptionalLong recorded = key.once(() -> version = apply(edit, ""));
      return key.isRepeat() ? recorded.orElseThrow() : version;
    }
    return apply(edit, key.text());
  }

  private long apply(Edit edit, String keyText) {
    return whileOutdated(
        call,
        snapshot -> {
          StandbyGate.passSetting(call);
          String before = snapshot.settings().get(setting);
          String after = requireNonNullElse(edit.apply(snapshot, before), "");
          created = before == null;
          // A key is recorded all the same, or a repeat could undo a later change.
          if (keyText.isEmpty() && Objects.equals(requireNonNullElse(before, ""), after)) {
            return snapshot.version();
          }
          List<String> guarded = List.of(setting, Standby.SETTING);
          Outcome outcome = amend(call, new Change.Setting(setting, after), guarded, keyText);
          if (outcome instanceof Outcome.Duplicate first) {
            key.markRepeat();
            return first.version();
          }
          return ((Outcome.Committed) outcome).version();
        });
  }

  private static <T> T whileOutdated(Call call, Function<Catalog, T> attempt) {
    for (Catalog snapshot = call.catalog(); ; snapshot = call.renewCatalog()) {
      try {
        return attempt.apply(snapshot);
      } catch (HindsightException failure) {
        if (!failure.getMessage().equals(Change.GuardedSetting.OUTDATED)) {
          throw failure;
        }
      }
    }
  }

  /** It is refused if the caller's token, or one of some settings, differs from the snapshot's. */
  private static Outcome amend(Call call, Change.Setting next, List<String> guarded, String key) {
    Exchange exchange = call.exchange();
    Catalog snapshot = call.catalog();
    List<ReadSet.Setting> expected =
        new ArrayList<>(call.backend().callers().grounds(call.caller(), snapshot));
    guarded.forEach(each -> expected.add(ReadSet.Setting.in(snapshot, each)));
    call.checkAccess();
    ErrorCode known = requireNonNullElse(exchange.outcome(), ErrorCode.WRITE_NOT_APPLIED);
    exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    try {
      return exchange.await(call.backend().ledger().amend(next.onlyIf(expected, snapshot), key));
    } catch (HindsightException failure) {
      if (failure.code() == ErrorCode.CONFLICT || failure.code() == ErrorCode.BAD_REQUEST) {
        exchange.outcomeIfFailed(known);
      }
      throw failure;
    }
  }
}

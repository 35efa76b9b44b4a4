package dev.hindsight.bench.driver;

import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import java.util.function.Consumer;

/** A call whose outcome is counted in a series. */
abstract class Request implements Call {
  static final AsciiString SERVED = AsciiString.cached("hindsight-served");
  static final byte[] NO_FIELDS = {};
  private static final AsciiString VERSION = AsciiString.cached("hindsight-version");

  final Score score;
  final String series;
  private final long due;
  private final byte[] form;
  private final byte[] fields;

  Request(Score score, long due, String series, byte[] form, byte[] fields) {
    this.score = score;
    this.due = due;
    this.series = series;
    this.form = form;
    this.fields = fields;
    score.begin();
  }

  static long version(HttpResponse head) {
    return Endpoint.version(head.headers().get(VERSION));
  }

  /** Takes a successful response, and returns what to count for it beside its latency. */
  abstract Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length);

  /** It got no answer. If it was {@code refused} it had no effect. */
  void unanswered(boolean refused) {}

  /** Counts the outcome wherever it belongs beside the series. */
  void ended(Consumer<Tally> outcome) {}

  @Override
  public long due() {
    return due;
  }

  @Override
  public byte[] form() {
    return form;
  }

  @Override
  public byte[] fields() {
    return fields;
  }

  @Override
  public boolean isUpdate() {
    return form[0] == 'u';
  }

  @Override
  public void responded(HttpResponse head, byte[] body, int length, long sentNanos) {
    long now = RealTime.nanos();
    long micros = Math.max(0, now - due) / 1000;
    int status = head.status().code();
    if (status / 100 == 2) {
      end(succeeded(head, body, length).andThen(tally -> tally.answered(micros)));
    } else if (status == 429) {
      count(tally -> tally.answered(micros), Tallies.REFUSALS);
      count(tally -> tally.answered((now - sentNanos) / 1000), Tallies.REFUSALS_ONCE_SENT);
      unanswered(true);
      end(tally -> tally.count(Count.REFUSED, 1));
    } else {
      failed(Endpoint.excerpt(status, body, length));
    }
  }

  @Override
  public void failed(String cause) {
    score.error(series + ": " + cause);
    if (cause.equals(TOO_LATE) || cause.startsWith("504 ")) {
      count(tally -> tally.count(Count.FAILED, 1), Tallies.TIMEOUTS);
    }
    unanswered(false);
    end(tally -> tally.count(Count.FAILED, 1));
  }

  @Override
  public void resent() {
    count(tally -> tally.count(Count.FAILED, 1), Tallies.RESENT);
  }

  void count(Consumer<Tally> outcome, String name) {
    outcome.accept(score.second.get(name));
    if (isMeasured()) {
      outcome.accept(score.report.totals.get(name));
    }
  }

  boolean isMeasured() {
    return due - score.measureFrom >= 0;
  }

  private void end(Consumer<Tally> outcome) {
    ended(outcome);
    count(outcome, series);
    score.finish();
  }
}

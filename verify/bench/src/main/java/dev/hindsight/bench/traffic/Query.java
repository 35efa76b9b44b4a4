package dev.hindsight.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint.Numbers;
import dev.hindsight.bench.answer.JsonResults;
import java.net.URLDecoder;
import org.jspecify.annotations.Nullable;

/** One query, ready to send, with the answer that it must get. */
public final class Query {
  /** What a response was found to be. */
  public enum Verdict {
    /** It is the expected answer. */
    VERIFIED,
    /** No answer is expected, but it is complete and equals every earlier one. */
    CONSISTENT,
    WRONG
  }

  private static final long[] NO_CONSTANTS = {};

  private final String shape;
  private final Template template;
  private final long[] constants;
  private final boolean ordered;
  private final Numbers numbers;
  private final @Nullable Answer withoutBulk;
  private final @Nullable Answer withBulk;
  private volatile @Nullable Answer firstSeen;
  private volatile int lastPlan;

  /** A query whose answer may be unknown, and may differ once the bulk file is loaded. */
  Query(
      String shape,
      String text,
      boolean ordered,
      @Nullable Answer withoutBulk,
      @Nullable Answer withBulk) {
    this(
        shape,
        new Template(text),
        NO_CONSTANTS,
        ordered,
        withoutBulk,
        withBulk,
        Numbers.AS_WRITTEN);
  }

  /** A query whose answer has numbers that it computes, and that are compared by value. */
  static Query computing(String shape, String text, boolean ordered, Answer answer) {
    return new Query(
        shape,
        new Template(text),
        NO_CONSTANTS,
        ordered,
        answer,
        answer,
        Numbers.BY_TYPE_AND_VALUE);
  }

  Query(
      String shape,
      Template template,
      long[] constants,
      boolean ordered,
      @Nullable Answer withoutBulk,
      @Nullable Answer withBulk,
      Numbers numbers) {
    this.numbers = numbers;
    this.shape = shape;
    this.template = template;
    this.constants = constants;
    this.ordered = ordered;
    this.withoutBulk = withoutBulk;
    this.withBulk = withBulk;
  }

  public String shape() {
    return shape;
  }

  /** The query as a form field. */
  public byte[] form() {
    return template.form(constants);
  }

  public String text() {
    return URLDecoder.decode(new String(form(), UTF_8).substring(Template.FIELD.length()), UTF_8);
  }

  /** The answer in a response, which this overwrites, or null if it is not one complete result. */
  public @Nullable Answer read(byte[] json, int length) {
    return JsonResults.read(json, length, numbers);
  }

  /** Judges an answer, which is null if it was malformed, given the states that it may reflect. */
  public Verdict judge(@Nullable Answer answer, BulkFile.State bulk) {
    if (answer == null) {
      return Verdict.WRONG;
    }
    if (withoutBulk == null || withBulk == null) {
      Answer first = firstSeen;
      if (first == null) {
        firstSeen = answer;
      }
      return first == null || first.matches(answer, ordered) ? Verdict.CONSISTENT : Verdict.WRONG;
    }
    boolean right =
        (bulk != BulkFile.State.PRESENT && withoutBulk.matches(answer, ordered))
            || (bulk != BulkFile.State.ABSENT && withBulk.matches(answer, ordered));
    return right ? Verdict.VERIFIED : Verdict.WRONG;
  }

  /** Says in one line how a wrong answer differs. */
  public String describe(@Nullable Answer wrong) {
    Answer expected = withoutBulk != null ? withoutBulk : firstSeen;
    return "%s: got %s, expected %s: %.2000s"
        .formatted(
            shape,
            wrong == null ? "malformed JSON" : wrong.rows() + " rows",
            expected == null ? "a result" : expected.rows() + " rows",
            text().replaceAll("\\s*\n\\s*", " "));
  }

  /** Notes the plan that answered, and tells whether another one answered last time. */
  public boolean changedPlan(String plan) {
    int previous = lastPlan;
    if (previous == plan.hashCode()) {
      return false;
    }
    lastPlan = plan.hashCode();
    return previous != 0;
  }
}

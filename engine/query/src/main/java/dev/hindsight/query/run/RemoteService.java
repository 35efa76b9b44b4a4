package dev.hindsight.query.run;

import static java.util.stream.Collectors.toSet;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.Endpoints;
import dev.hindsight.sparql.ServiceBody;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of one SERVICE at one endpoint, and the queries that are made of it.
 *
 * <p>Public endpoints stop at some number of rows, and many do not say so. After each answer, the
 * endpoint is asked how many solutions there are.
 */
final class RemoteService {
  private static final String SELECT = "SELECT * WHERE ";

  /** In each, chance looks like a limit once in four times at most. */
  private static final int ROUNDS_AGAINST_CHANCE = 10;

  /** It stands for no limit, where an endpoint has a default one. */
  private static final long MOST_ROWS = 1_000_000_000;

  private static final String COUNT = "hindsight_count";

  /** A body has spaces between its tokens, and one form of string. */
  private static final Pattern STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /** The choices that pick rows, and not only values. */
  private static final Pattern PICKS = Pattern.compile("(?i) (RAND|LIMIT|OFFSET|REDUCED) ");

  private static final Pattern ASSIGNED = Pattern.compile("(?iU)AS\\s*[?$](\\w+)");

  /** An answer is not held up for longer by the count before it. */
  private static final long COUNT_MILLIS = 5000;

  /** How the reading of an answer ended. */
  enum End {
    WHOLE,
    CUT_SHORT,
    /** It has shown how the endpoint must be asked. Asking again does better. */
    AGAIN,
    UNWANTED
  }

  private final QueryRun run;
  private final String address;
  private final List<String> names;
  private final String prologue;
  private final String body;
  private final Supplier<ServiceBody> parsed;

  /** Whether an answer may have been shorter than the next, which then had a limit of its own. */
  private boolean hasGrown;

  private @Nullable Boolean rounds;
  private @Nullable ServiceBody structure;

  RemoteService(
      QueryRun run,
      String address,
      String query,
      List<String> names,
      Supplier<ServiceBody> parsed) {
    this.parsed = parsed;
    this.run = run;
    this.address = address;
    this.names = names;
    prologue = query.substring(query.indexOf('\n') + 1, query.indexOf(SELECT));
    body = query.substring(query.indexOf(SELECT) + SELECT.length());

    hasGrown = run.isRetry();
  }

  /** Whether the endpoint, asked twice, might give other solutions though its data is the same. */
  boolean chooses() {
    return RemoteChoices.areIn(withoutStrings());
  }

  /** Whether even the number of its solutions may be a matter of chance. */
  private boolean isRandom() {
    return chooses() && PICKS.matcher(withoutStrings()).find();
  }

  /** The variables that the body gives the value of an expression. */
  Set<String> computed() {
    return ASSIGNED.matcher(body).results().map(each -> each.group(1)).collect(toSet());
  }

  private ServiceBody structure() {
    structure = structure == null ? parsed.get() : structure;
    return structure;
  }

  private String withoutStrings() {
    return STRING.matcher(body).replaceAll("");
  }

  /** Passes on the solutions for some keys, with a column for each of the body's variables. */
  End read(ServiceKeys asked, long limit, Deadline deadline, Sink sink) {
    return read(asked, limit, hasGrown, deadline, sink);
  }

  /** Passes on all solutions, to a sink that cannot give them back. */
  End stream(long limit, Deadline deadline, Sink sink) {
    return read(ServiceKeys.NONE, limit, true, deadline, sink);
  }

  private End read(
      ServiceKeys asked, long limit, boolean countsFirst, Deadline deadline, Sink sink) {
    String pattern =
        asked.variables().isEmpty()
            ? body
            : asked.narrow(body, structure(), computed(), asked.hasFractions() && rounds(deadline));
    // Data that grows gives at least what was counted before, and an endpoint's own limit does not.
    long counted = countsFirst && !isRandom() ? count(pattern, limit, deadline) : Long.MAX_VALUE;
    // Growth can be told from a default limit only if the query has lifted that.
    long stated = hasGrown || counted != Long.MAX_VALUE ? Math.min(limit, MOST_ROWS) : limit;
    long rows;
    try {
      rows =
          ask(
              SELECT + pattern + (stated == Long.MAX_VALUE ? "" : " LIMIT " + stated),
              deadline,
              page -> sink.accept(batchOf(page)));
    } catch (Endpoints.Partial _) {
      return End.CUT_SHORT;
    }
    if (rows < 0) {
      return End.UNWANTED;
    }
    return rows > 0 && rows < limit && rows != counted
        ? endOf(pattern, rows, rows > counted, deadline)
        : End.WHOLE;
  }

  /** Whether the endpoint prints a double with fewer digits than it holds. It is asked once. */
  private boolean rounds(Deadline deadline) {
    if (rounds == null) {
      Predicate<Term> isFull = third -> third.text().contains("3".repeat(14));
      rounds =
          ask(
                  SELECT + "{ BIND(1e0 / 3e0 AS ?third) }",
                  deadline,
                  page -> page.getFirst().values().stream().noneMatch(isFull))
              >= 0;
    }
    return rounds;
  }

  private int idOf(@Nullable Term term) {
    return term == null ? Terms.UNBOUND : run.terms().intern(term);
  }

  /**
   * A higher count may only mean that the data has changed since, or that the endpoint has chosen
   * other rows. A limit shows in that no answer is longer, and every count is higher.
   */
  private End endOf(String pattern, long rows, boolean passedCount, Deadline deadline) {
    for (int left = chooses() ? ROUNDS_AGAINST_CHANCE : 1;
        hasMore(pattern, rows, deadline);
        left--) {
      if (left == 0 || (hasGrown && !passedCount && !isRandom())) {
        return End.CUT_SHORT;
      }
      if (ask(SELECT + pattern + " LIMIT " + (rows + 1), deadline, _ -> true) > rows) {
        End end = hasGrown || passedCount ? End.WHOLE : End.AGAIN;
        hasGrown = true;
        return end;
      }
    }
    return End.WHOLE;
  }

  /** The most that there can be, if the endpoint does not say. */
  private long count(String pattern, long limit, Deadline deadline) {
    long[] count = {Long.MAX_VALUE};
    try {
      ask(
          counting(pattern, Math.min(limit, MOST_ROWS)),
          Deadline.afterMillis(Math.min(COUNT_MILLIS, deadline.remainingMillis() / 4)),
          page -> {
            Term number = page.getFirst().get(COUNT);
            if (number != null && number.text().matches("\\d{1,18}")) {
              count[0] = Long.parseLong(number.text());
            }
            return page.size() == 1;
          });
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.SERVICE_FAILED && failure.code() != ErrorCode.DEADLINE) {
        throw failure;
      }
      return Long.MAX_VALUE;
    }
    return count[0];
  }

  private static String counting(String pattern, long most) {
    return "SELECT (COUNT(*) AS ?%s) WHERE { %s%s LIMIT %s }"
        .formatted(COUNT, SELECT, pattern, most);
  }

  boolean hasMoreThan(long rows, Deadline deadline) {
    return hasMore(body, rows, deadline);
  }

  private boolean hasMore(String pattern, long rows, Deadline deadline) {
    try {
      return ask(
              counting(pattern, rows + 1),
              deadline,
              page ->
                  page.stream()
                      .flatMap(solution -> Stream.ofNullable(solution.get(COUNT)))
                      .noneMatch(number -> number.text().equals(Long.toString(rows + 1))))
          < 0;
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.SERVICE_FAILED) {
        throw failure;
      }
      // An endpoint of SPARQL 1.0 cannot count.
      return ask(SELECT + pattern + " LIMIT 1 OFFSET " + rows, deadline, _ -> false) < 0;
    }
  }

  /** Returns how many solutions there were, or -1 if the reader stopped at a page. */
  private long ask(String query, Deadline deadline, Predicate<List<Map<String, Term>>> reader) {
    long rows = 0;
    try (Endpoints.Solutions answer =
        run.federation()
            .endpoints()
            .select(
                address,
                prologue + query,
                run.query().usesCredentials(),
                deadline,
                run.account())) {
      for (var page = next(answer); !page.isEmpty(); page = next(answer)) {
        deadline.check();
        rows += page.size();

        if (!reader.test(page)) {
          return -1;
        }
      }
    }
    return rows;
  }

  private List<Map<String, Term>> next(Endpoints.Solutions answer) {
    return run.query().congestion().awaitServer(address, answer::next);
  }

  private Batch batchOf(List<Map<String, Term>> solutions) {
    int[][] columns = new int[names.size()][solutions.size()];
    for (int row = 0; row < solutions.size(); row++) {
      for (int column = 0; column < columns.length; column++) {
        columns[column][row] = idOf(solutions.get(row).get(names.get(column)));
      }
    }
    run.passed(solutions.size());
    return new Batch(columns, solutions.size());
  }

  HindsightException cutShort() {
    return failed(
        ErrorCode.SERVICE_FAILED,
        "it cut its answer short at its own limit; ask it for fewer rows");
  }

  HindsightException failed(ErrorCode code, String why) {
    return new HindsightException(code, "<" + address + "> failed: " + why);
  }
}

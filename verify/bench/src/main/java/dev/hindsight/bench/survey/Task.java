package dev.hindsight.bench.survey;

import java.util.List;
import java.util.function.IntFunction;

/**
 * One kind of request.
 *
 * @param requests makes the request of each run, numbered from 1
 */
record Task(String name, IntFunction<Request> requests) {
  /** What one run sends, and how its outcome is checked. */
  sealed interface Request {
    /** A query whose answer holds so many {@linkplain Items#MARK names}. */
    record Rows(String query, String format, long names) implements Request {}

    /** A query whose answer in CSV has these lines after its header. */
    record Table(String query, List<String> lines) implements Request {}

    /** An update, and a query that shows afterwards that it worked. */
    record Update(String text, Table check) implements Request {}

    /** A request that needs another before it, which is not timed. */
    record After(Request first, Request timed) implements Request {}

    /** A bulk load, checked likewise. */
    record Load(String text, String format, Table check) implements Request {}
  }
}

package dev.hindsight.bench.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.survey.Task.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Loads items of each size, times every task on them, and prints a table. */
public final class Survey {
  private final Endpoint endpoint;
  private final List<String> stores;
  private final Duration each;

  /**
   * Prepares a survey.
   *
   * @param stores the items are dealt out among these
   * @param each a task is repeated until it has taken this long at one size
   */
  public Survey(Endpoint endpoint, List<String> stores, Duration each) {
    this.endpoint = endpoint;
    this.stores = stores;
    this.each = each;
  }

  /** Runs the tasks whose names match. It throws at the first wrong or missing answer. */
  public void run(List<Integer> sizes, Pattern only, PrintWriter out) throws IOException {
    List<Items> inputs = new ArrayList<>();
    for (int size : sizes) {
      Items items = new Items("urn:survey:" + System.currentTimeMillis() + "/", size);
      for (int part = 0; part < stores.size(); part++) {
        load(items.turtle(part, stores.size()), "ttl", stores.get(part));
      }
      inputs.add(items);
    }
    out.print("| Median in ms (runs) |");
    sizes.forEach(size -> out.printf(Locale.ROOT, " N = %,d |", size));
    out.println("\n|---|" + "---:|".repeat(sizes.size()));
    List<List<Task>> tasks = inputs.stream().map(Tasks::of).toList();
    for (int index = 0; index < tasks.getFirst().size(); index++) {
      String name = tasks.getFirst().get(index).name();
      if (only.matcher(name).find()) {
        StringBuilder line = new StringBuilder("| " + name + " |");
        for (int size = 0; size < sizes.size(); size++) {
          line.append(' ')
              .append(measure(tasks.get(size).get(index), inputs.get(size)))
              .append(" |");
        }
        out.println(line);
        out.flush();
      }
    }
  }

  private String measure(Task task, Items items) throws IOException {
    List<Long> times = new ArrayList<>();
    long end = System.nanoTime() + each.toNanos();
    do {
      try {
        times.add(send(task.requests().apply(times.size() + 1), items));
      } catch (IOException failed) {
        throw new IOException(
            task.name() + ", N = " + items.count() + ": " + failed.getMessage(), failed);
      }
    } while (System.nanoTime() - end < 0);
    Collections.sort(times);
    double millis = times.get(times.size() / 2) / 1e6;
    return String.format(
        Locale.ROOT, millis < 10 ? "%.2f (%,d)" : "%,.0f (%,d)", millis, times.size());
  }

  /** Returns the nanoseconds that the request took, without those of a later check. */
  private long send(Request request, Items items) throws IOException {
    return switch (request) {
      case Request.Rows(String query, String format, long names) -> {
        MarkCounter answer = new MarkCounter();
        long nanos = query(items.prologue() + query, format, answer);
        require(names, answer.marks);
        yield nanos;
      }
      case Request.Table(String query, List<String> lines) -> {
        ByteArrayOutputStream answer = new ByteArrayOutputStream();
        long nanos = query(items.prologue() + query, "csv", answer);
        require(lines, answer.toString(UTF_8).lines().skip(1).toList());
        yield nanos;
      }
      case Request.Update(String text, Request.Table check) -> {
        long nanos =
            post(
                "update",
                "application/sparql-update",
                items.prologue() + text,
                OutputStream.nullOutputStream());
        send(check, items);
        yield nanos;
      }
      case Request.Load(String text, String format, Request.Table check) -> {
        long nanos = load(text, format, stores.getFirst());
        send(check, items);
        yield nanos;
      }
    };
  }

  private long query(String text, String format, OutputStream answer) throws IOException {
    return post("sparql?cache=off&format=" + format, "application/sparql-query", text, answer);
  }

  private long load(String text, String format, String store) throws IOException {
    return post(
        "load?format=" + format + "&store=" + URLEncoder.encode(store, UTF_8),
        "application/octet-stream",
        text,
        OutputStream.nullOutputStream());
  }

  private long post(String path, String type, String text, OutputStream answer) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    long start = System.nanoTime();
    endpoint.post(path, type, body, answer);
    return System.nanoTime() - start;
  }

  private static void require(Object expected, Object actual) throws IOException {
    if (!expected.equals(actual)) {
      throw new IOException("a wrong answer: " + actual + " in place of " + expected);
    }
  }

  private static final class MarkCounter extends OutputStream {
    long marks;

    @Override
    public void write(int next) {
      marks += next == Items.MARK ? 1 : 0;
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int at = from; at < from + length; at++) {
        write(bytes[at]);
      }
    }
  }
}

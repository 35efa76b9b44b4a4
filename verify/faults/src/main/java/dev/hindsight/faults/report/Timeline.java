package dev.hindsight.faults.report;

import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A picture of a run, second by second: the faults, latency, and failed requests. */
public final class Timeline {
  private static final int LEFT = 70;
  private static final int WIDTH = 1200;
  private static final int ROW = 15;
  private static final int PANEL = 150;
  private static final int GAP = 40;
  private static final int DECADES = 5;
  private static final int MAX_LABEL = 70;

  private final StringBuilder svg = new StringBuilder();
  private final History history;
  private final int seconds;

  private Timeline(History history) {
    this.history = history;
    seconds = (int) (history.end() / 1_000_000) + 1;
  }

  public static String of(History history) {
    return new Timeline(history).draw();
  }

  private String draw() {
    int latencyTop = GAP + ROW * history.episodes().size() + GAP;
    int countsTop = latencyTop + PANEL + GAP;
    int bottom = countsTop + PANEL;
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='11'><rect width='100%%' height='100%%' fill='white'/>",
        LEFT + WIDTH + GAP, bottom + GAP);
    text(
        LEFT,
        GAP - 12,
        "black",
        "Faults (red: failures allowed; blue: a minority; pale: recovery)");
    int y = GAP;
    for (Episode episode : history.episodes()) {
      String colour = episode.outage() ? "#c0392b" : "#2874a6";
      box(episode.start(), episode.recovered(), y, bottom - y, colour, 0.08);
      box(episode.start(), episode.healed(), y, ROW - 3, colour, 0.8);
      String label = episode.describe();
      boolean onLeft = episode.start() > history.end() / 2;
      add(
          "<text x='%.1f' y='%d' text-anchor='%s'>%s</text>",
          onLeft ? x(episode.start()) - 4 : x(episode.healed()) + 4,
          y + ROW - 5,
          onLeft ? "end" : "start",
          label.substring(0, Math.min(MAX_LABEL, label.length())).replaceAll("[<&]", " "));
      y += ROW;
    }
    List<List<Exchange>> queries =
        bySecond(
            history.reads().stream().filter(r -> !r.view().equals(View.SCAN)).map(Read::exchange));
    List<List<Exchange>> writes = bySecond(history.attempts());
    axis(latencyTop, "ms");
    curve(latencyTop, 0, "#27ae60", "query median", queries, s -> Summary.percentileMillis(s, 0.5));
    curve(latencyTop, 1, "#2874a6", "query p99", queries, s -> Summary.percentileMillis(s, 0.99));
    curve(latencyTop, 2, "#8e44ad", "write p99", writes, s -> Summary.percentileMillis(s, 0.99));
    axis(countsTop, "/s");
    curve(countsTop, 0, "#27ae60", "queries answered", queries, s -> count(s, true));
    curve(countsTop, 1, "#8e44ad", "writes acknowledged", writes, s -> count(s, true));
    curve(countsTop, 2, "#c0392b", "queries failed", queries, s -> count(s, false));
    curve(countsTop, 3, "#e67e22", "writes failed", writes, s -> count(s, false));
    for (int second = 0; second < seconds; second += 10 * (1 + seconds / 150)) {
      text(x(second * 1_000_000L), bottom + ROW, "black", second + " s");
    }
    return svg.append("</svg>\n").toString();
  }

  private static double count(List<Exchange> exchanges, boolean succeeded) {
    return (double) exchanges.stream().filter(e -> e.succeeded() == succeeded).count();
  }

  private List<List<Exchange>> bySecond(Stream<Exchange> exchanges) {
    List<List<Exchange>> groups =
        Stream.<List<Exchange>>generate(ArrayList::new).limit(seconds).toList();
    exchanges.forEach(exchange -> groups.get((int) (exchange.end() / 1_000_000)).add(exchange));
    return groups;
  }

  private void axis(int top, String unit) {
    for (int value = 1; value <= 10_000; value *= 10) {
      double y = y(top, value);
      add("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y, WIDTH);
      text(8, y + 4, "black", value + " " + unit);
    }
  }

  private void curve(
      int top,
      int place,
      String colour,
      String name,
      List<List<Exchange>> groups,
      ToDoubleFunction<List<Exchange>> value) {
    text(LEFT + 140 * place, top - 6, colour, name);
    add("<polyline fill='none' stroke='%s' points='", colour);
    for (int second = 0; second < seconds; second++) {
      double y = y(top, value.applyAsDouble(groups.get(second)));
      add("%.1f,%.1f ", x(second * 1_000_000L + 500_000), y);
    }
    svg.append("'/>");
  }

  /** A logarithmic scale, with nothing at the bottom. */
  private static double y(int top, double value) {
    return top + PANEL * (1 - Math.clamp((Math.log10(value) + 0.5) / DECADES, 0, 1));
  }

  private double x(long micros) {
    return LEFT + WIDTH * (micros / 1e6) / seconds;
  }

  private void box(long from, long to, int y, int height, String colour, double opacity) {
    add(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s' opacity='%.2f'/>",
        x(from), y, x(to) - x(from), height, colour, opacity);
  }

  private void text(double x, double y, String colour, String text) {
    add("<text x='%.1f' y='%.1f' fill='%s'>%s</text>", x, y, colour, text);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}

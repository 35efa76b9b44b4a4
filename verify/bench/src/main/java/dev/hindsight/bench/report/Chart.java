package dev.hindsight.bench.report;

import dev.hindsight.bench.report.Tally.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** A run's timeline as SVG: panels of lines over one axis of seconds, with marked periods. */
public final class Chart {
  private static final int LEFT = 60;
  private static final int WIDTH = 800;
  private static final int HEIGHT = 140;
  private static final int PITCH = HEIGHT + 56;
  private static final List<String> COLOURS =
      List.of(
          "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999");

  private record Panel(String title, boolean logarithmic, Map<String, double[]> lines) {}

  private record Period(double start, double end, String label) {}

  private final String title;
  private final Report report;
  private final List<Panel> panels = new ArrayList<>();
  private final List<Period> periods = new ArrayList<>();

  /** Starts with the panels that every run has. */
  public Chart(String title, Report report) {
    this.title = title;
    this.report = report;
    Map<String, double[]> latency = new LinkedHashMap<>();
    List<String> main = Summary.mainSeries(report.totals);
    main.forEach(name -> latency.put(name + " p50", series(name, tally -> tally.millis(50))));
    for (String name : report.totals.all().keySet()) {
      if (!name.equals(Tallies.AUDIT) && !name.equals(Tallies.PROBES)) {
        latency.put(name + " p99", series(name, tally -> tally.millis(99)));
      }
    }
    panels.add(new Panel("Latency in ms (unanswered requests reach the top)", true, latency));
    for (String name : main) {
      Map<String, double[]> rates = new LinkedHashMap<>();
      rates.put("answered", series(name, Tally::answered));
      rates.put("unanswered", series(name, Tally::unanswered));
      if (name.equals(Tallies.QUERIES)) {
        rates.put("on learned plans", series(name, tally -> tally.count(Count.LEARNED)));
        rates.put("plan changed", series(name, tally -> tally.count(Count.PLAN_CHANGES)));
      } else if (name.equals(Tallies.PANELS)) {
        rates.put("from views", series(name, tally -> tally.served(Tally.Served.VIEW)));
      }
      panel(Character.toUpperCase(name.charAt(0)) + name.substring(1) + " a second", rates);
    }
  }

  /** Adds a panel with one value a second on each line. */
  public void panel(String panelTitle, Map<String, double[]> lines) {
    panels.add(new Panel(panelTitle, false, lines));
  }

  /** Shades a period in every panel. */
  public void period(double startSecond, double endSecond, String label) {
    periods.add(new Period(startSecond, endSecond, label));
  }

  public void write(Path file) throws IOException {
    StringBuilder svg = new StringBuilder();
    svg.append(
        ("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
                + " font-size='11'>%n<rect width='100%%' height='100%%' fill='white'/>%n")
            .formatted(LEFT + WIDTH + 170, 40 + PITCH * panels.size()));
    text(svg, LEFT, 20, "font-size='15'", title);
    for (int i = 0; i < panels.size(); i++) {
      draw(svg, panels.get(i), 60 + PITCH * i);
    }
    Files.writeString(file, svg.append("</svg>\n"));
  }

  private void draw(StringBuilder svg, Panel panel, int top) {
    text(svg, LEFT, top - 8, "font-weight='bold'", panel.title);
    for (Period period : periods) {
      int left = x(period.start);
      svg.append(
          "<rect x='%d' y='%d' width='%d' height='%d' fill='#eee'/>%n"
              .formatted(left, top, Math.max(2, x(period.end) - left), HEIGHT));
      text(svg, left + 2, top + 11, "fill='#666'", period.label);
    }
    double most =
        panel.lines.values().stream()
            .flatMapToDouble(Arrays::stream)
            .filter(Double::isFinite)
            .reduce(1, Math::max);
    double decade = Math.pow(10, Math.floor(Math.log10(most)));
    double ceiling =
        panel.logarithmic ? Math.max(100, 10 * decade) : Math.ceil(most / decade) * decade;
    for (double tick = panel.logarithmic ? 0.1 : 0;
        tick <= ceiling * 1.01;
        tick = panel.logarithmic ? tick * 10 : tick + ceiling / 4) {
      int y = top + y(panel, tick, ceiling);
      svg.append("<path d='M%d %dh%d' stroke='#ccc'/>%n".formatted(LEFT, y, WIDTH));
      text(
          svg,
          LEFT - 5,
          y + 4,
          "text-anchor='end'",
          (tick < 10 ? "%.2f" : "%,.0f").formatted(tick));
    }
    int seconds = report.timeline.size();
    for (int second = 0; second <= seconds; second += 5 * (1 + seconds / 80)) {
      text(svg, x(second), top + HEIGHT + 15, "text-anchor='middle'", second + " s");
    }
    int index = 0;
    for (var line : panel.lines.entrySet()) {
      String colour = COLOURS.get(index++ % COLOURS.size());
      svg.append("<polyline fill='none' stroke-width='1.5' stroke='" + colour + "' points='");
      double[] values = line.getValue();
      for (int i = 0; i < values.length; i++) {
        svg.append(x(i + 0.5)).append(',').append(top + y(panel, values[i], ceiling)).append(' ');
      }
      svg.append("'/>\n");
      text(svg, LEFT + WIDTH + 10, top + 15 * index, "fill='" + colour + "'", line.getKey());
    }
  }

  private double[] series(String name, ToDoubleFunction<Tally> measure) {
    return report.timeline.stream().map(it -> it.get(name)).mapToDouble(measure).toArray();
  }

  private int x(double second) {
    return LEFT + (int) (WIDTH * second / Math.max(1, report.timeline.size()));
  }

  private static int y(Panel panel, double value, double ceiling) {
    double share =
        panel.logarithmic ? Math.log10(value * 10) / Math.log10(ceiling * 10) : value / ceiling;
    return (int) (HEIGHT * (1 - Math.clamp(share, 0, 1)));
  }

  private static void text(StringBuilder svg, int x, int y, String style, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    svg.append("<text x='%d' y='%d' %s>%s</text>%n".formatted(x, y, style, escaped));
  }
}

package dev.hindsight.bench.scenario;

import dev.hindsight.bench.report.Report;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints whether each target of a scenario was met, and keeps the runs behind them. */
public final class Targets {
  private final PrintWriter out;
  private final List<Report> reports = new ArrayList<>();
  private int met;
  private int missed;

  public Targets(PrintWriter out) {
    this.out = out;
  }

  Report keep(Report report) {
    reports.add(report);
    return report;
  }

  void judge(boolean isMet, String figure) {
    met += isMet ? 1 : 0;
    missed += isMet ? 0 : 1;
    out.printf("%-7s %s%n", isMet ? "met" : "MISSED", figure).flush();
  }

  void note(String figure) {
    out.printf("%-7s %s%n", "", figure).flush();
  }

  /** Prints the count, and returns every run. */
  public List<Report> conclude() {
    out.printf("%d of %d targets met%n", met, met + missed).flush();
    return reports;
  }
}

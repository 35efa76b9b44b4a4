package dev.hindsight.query.plan;

/**
 * What a run did, on all nodes. Unlike its latency, a pause or a queue does not change it.
 *
 * @param requests fragments and pages asked of replicas
 * @param rounds times that the gateway waited for replicas
 * @param keys terms sent to replicas
 * @param probes index look-ups
 * @param entries index entries read
 * @param cells values that replicas sent back
 * @param rows rows that passed between operators
 */
public record Work(
    long requests, long rounds, long keys, long probes, long entries, long cells, long rows) {
  public static final double REQUEST_MICROS = 30;
  public static final double ROUND_MICROS = 60;
  public static final double KEY_MICROS = 0.3;
  public static final double PROBE_MICROS = 0.4;
  public static final double ENTRY_MICROS = 0.02;
  public static final double CELL_MICROS = 0.38;
  public static final double ROW_MICROS = 0.04;

  public static final Work NONE = new Work(0, 0, 0, 0, 0, 0, 0);

  public Work plus(Work other) {
    return new Work(
        requests + other.requests,
        rounds + other.rounds,
        keys + other.keys,
        probes + other.probes,
        entries + other.entries,
        cells + other.cells,
        rows + other.rows);
  }

  /** About the CPU time that this work takes. */
  public double micros() {
    return requests * REQUEST_MICROS
        + rounds * ROUND_MICROS
        + keys * KEY_MICROS
        + probes * PROBE_MICROS
        + entries * ENTRY_MICROS
        + cells * CELL_MICROS
        + rows * ROW_MICROS;
  }
}

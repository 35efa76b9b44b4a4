package dev.hindsight.bench.shape;

import java.util.Arrays;

/** A Zipf distribution over ranks from 0. */
public final class Zipf {
  private final double[] cumulative;

  public Zipf(int size, double exponent) {
    cumulative = new double[size];
    double sum = 0;
    for (int rank = 0; rank < size; rank++) {
      sum += StrictMath.pow(rank + 1, -exponent);
      cumulative[rank] = sum;
    }
  }

  /** The rank at a quantile in [0, 1). */
  public int rank(double quantile) {
    int found = Arrays.binarySearch(cumulative, quantile * cumulative[cumulative.length - 1]);
    return found >= 0 ? found : -found - 1;
  }

  public double share(int rank) {
    double before = rank == 0 ? 0 : cumulative[rank - 1];
    return (cumulative[rank] - before) / cumulative[cumulative.length - 1];
  }
}

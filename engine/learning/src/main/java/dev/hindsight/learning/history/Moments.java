package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** The weighted mean and spread of a series. */
public record Moments(double weight, double sum, double squares) {
  public static final Moments NONE = new Moments(0, 0, 0);

  public static Moments of(double value, double weight) {
    return new Moments(weight, weight * value, weight * value * value);
  }

  public Moments plus(Moments other) {
    return new Moments(weight + other.weight, sum + other.sum, squares + other.squares);
  }

  /** The same mean and spread on no more weight than given, so that newer values can move it. */
  public Moments limitedTo(double most) {
    double share = most / weight;
    return weight <= most ? this : new Moments(most, sum * share, squares * share);
  }

  public double mean() {
    return weight == 0 ? 0 : sum / weight;
  }

  /** The standard deviation, drawn towards a prior that counts as one value. */
  public double spread(double prior) {
    return Math.sqrt((Math.max(0, squares - sum * mean()) + prior * prior) / Math.max(1, weight));
  }

  void write(Encoder out) {
    out.real(weight).real(sum).real(squares);
  }

  static Moments read(Decoder in) {
    return new Moments(in.real(), in.real(), in.real());
  }
}

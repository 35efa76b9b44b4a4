package dev.hindsight.bench;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time such as 45, 45s, 10m or 1h. */
final class Seconds implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("\\d{1,5}[smh]?")) {
      throw new TypeConversionException("'" + text + "' is not a time such as 45s or 10m");
    }
    int unit = text.endsWith("h") ? 3600 : text.endsWith("m") ? 60 : 1;
    return unit * Integer.parseInt(text.replaceAll("\\D", ""));
  }
}

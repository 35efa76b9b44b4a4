package dev.hindsight.node.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** The JSON that the command reads and prints. A list or map that is left out is empty. */
public final class ConfigJson {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // A named query's bound may have nearly as many digits as its text has characters.
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNumberLength(20_000).build())
                  .build())
          .withConfigOverride(List.class, type -> type.setSetterInfo(emptyIfAbsent()))
          .withConfigOverride(Map.class, type -> type.setSetterInfo(emptyIfAbsent()))
          .build();

  private ConfigJson() {}

  private static JsonSetter.Value emptyIfAbsent() {
    return JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
  }

  public static String pretty(Object value) {
    try {
      return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

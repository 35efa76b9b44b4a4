package dev.hindsight.cli.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may change between starts.
 *
 * @param allowedOrigins web origins that may call gateways
 * @param allowedAddresses address prefixes that SERVICE and LOAD may open
 * @param graphBase comes before a path such as {@code /data/drugs/1} in the name of its graph
 * @param loops event loops for each process of a role, where the default does not suit
 * @param javaOptions extra options for the processes that {@code cluster up} starts
 */
public record Settings(
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    @Nullable String graphBase,
    Map<Role, Integer> loops,
    Map<Role, List<String>> javaOptions) {
  public static final Settings DEFAULT =
      new Settings(List.of(), List.of(), null, Map.of(), Map.of());

  public Settings {
    Usage.require(
        loops.values().stream().allMatch(count -> count >= 1 && count <= 256),
        "a process has 1 to 256 loops");
    Usage.require(
        graphBase == null || graphBase.matches("https?://[\\w.:/\\[\\]~%-]*[\\w\\]]"),
        "a graph base is an address with no final slash, such as https://sparql.example");
  }

  Settings withGraphBase(String base) {
    return new Settings(allowedOrigins, allowedAddresses, base, loops, javaOptions);
  }
}

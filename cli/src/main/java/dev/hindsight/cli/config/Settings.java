package dev.hindsight.cli.config;

import java.util.List;
import java.util.Map;

/**
 * What an operator may change between starts.
 *
 * @param allowedOrigins web origins that may call gateways
 * @param allowedAddresses address prefixes that SERVICE and LOAD may open
 * @param loops event loops for each process of a role, where the default does not suit
 * @param javaOptions extra options for the processes that {@code cluster up} starts
 */
public record Settings(
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    Map<Role, Integer> loops,
    Map<Role, List<String>> javaOptions) {
  public static final Settings DEFAULT = new Settings(List.of(), List.of(), Map.of(), Map.of());

  public Settings {
    Usage.require(
        loops.values().stream().allMatch(count -> count >= 1 && count <= 256),
        "a process has 1 to 256 loops");
  }
}

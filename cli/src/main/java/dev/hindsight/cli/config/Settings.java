package dev.hindsight.cli.config;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param copyMemory the bytes that a gateway's serving copy may take; null for what its machine can
 *     spare
 * @param noCopy the stores whose data is never copied out of them
 */
public record Settings(
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    @Nullable String graphBase,
    Map<Role, Integer> loops,
    Map<Role, List<String>> javaOptions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long copyMemory,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> noCopy) {
  public static final Settings DEFAULT =
      new Settings(List.of(), List.of(), null, Map.of(), Map.of(), null, List.of());

  public Settings {
    Usage.require(
        loops.values().stream().allMatch(count -> count >= 1 && count <= 256),
        "a process has 1 to 256 loops");
    Usage.require(copyMemory == null || copyMemory >= 0, "a copy's memory cannot be negative");
    Usage.require(
        graphBase == null || graphBase.matches("https?://[\\w.:/\\[\\]~%-]*[\\w\\]]"),
        "a graph base is an address with no final slash, such as https://sparql.example");
  }

  Settings withGraphBase(String base) {
    return new Settings(
        allowedOrigins, allowedAddresses, base, loops, javaOptions, copyMemory, noCopy);
  }
}

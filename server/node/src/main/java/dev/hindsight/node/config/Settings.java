package dev.hindsight.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.gateway.access.Limits;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may change.
 *
 * @param allowedOrigins web origins that may call gateways
 * @param allowedAddresses address prefixes that SERVICE and LOAD may open
 * @param trustedProxies addresses and networks whose word for a client's address is taken
 * @param balancers further names, as HOST[:PORT], that gateways' certificates are good for
 * @param graphBase comes before a path such as {@code /data/drugs/1} in the name of its graph
 * @param loops event loops for each process of a role, where the default does not suit
 * @param javaOptions extra options for the processes that {@code cluster up} starts
 * @param copyMemory the bytes that a gateway's serving copy may take; null for what its machine can
 *     spare
 * @param tableMemory the bytes that a replica node's tables may take; null for what its machine can
 *     spare
 * @param noCopy the stores whose data is never copied out of them
 * @param limits of clients whose tokens have none of their own
 */
public record Settings(
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    List<String> trustedProxies,
    @Nullable SignOn signOn,
    List<String> balancers,
    @Nullable String graphBase,
    Map<Role, Integer> loops,
    Map<Role, List<String>> javaOptions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long copyMemory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long tableMemory,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> noCopy,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Limits limits) {
  public static final Settings DEFAULT =
      new Settings(
          List.of(), List.of(), List.of(), null, List.of(), null, Map.of(), Map.of(), null, null,
          List.of(), null);

  public Settings {
    Usage.require(
        loops.values().stream().allMatch(count -> count >= 1 && count <= 256),
        "a process has 1 to 256 loops");
    Usage.require(copyMemory == null || copyMemory >= 0, "a copy's memory cannot be negative");
    Usage.require(
        tableMemory == null || tableMemory >= 0, "the memory for tables cannot be negative");
    Usage.require(
        balancers.stream().allMatch(name -> name.matches("([A-Za-z0-9.-]+|\\[[\\w:]+])(:\\d+)?")),
        "a balancer is a name or an address, such as sparql.example");
    Usage.require(
        graphBase == null || graphBase.matches("https?://[\\w.:/\\[\\]~%-]*[\\w\\]]"),
        "a graph base is an address with no final slash, such as https://sparql.example");
  }

  /** The part that can change while gateways serve. It refuses one that they could not follow. */
  public Policy policy() {
    return new Policy(allowedOrigins, allowedAddresses, trustedProxies, signOn, limits);
  }

  Settings withGraphBase(String base) {
    return new Settings(
        allowedOrigins,
        allowedAddresses,
        trustedProxies,
        signOn,
        balancers,
        base,
        loops,
        javaOptions,
        copyMemory,
        tableMemory,
        noCopy,
        limits);
  }
}

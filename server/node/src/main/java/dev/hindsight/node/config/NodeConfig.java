package dev.hindsight.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.hindsight.wire.Address;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node in a configuration.
 *
 * @param address where other nodes reach it
 * @param http where clients reach it, if it is a gateway
 * @param peers addresses that this node alone uses for others, such as those of proxies
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record NodeConfig(
    @JsonProperty(required = true) String name,
    List<Role> roles,
    @JsonProperty(required = true) String address,
    @Nullable String http,
    @Nullable String zone,
    Map<String, String> peers) {

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public Address.Tcp httpAddress() {
    if (http != null && Address.parse(http) instanceof Address.Tcp tcp) {
      return tcp;
    }
    throw Usage.error("gateway " + name + " needs an \"http\" address, as HOST:PORT");
  }

  public NodeConfig withHttp(String newHttp) {
    return new NodeConfig(name, roles, address, newHttp, zone, peers);
  }
}

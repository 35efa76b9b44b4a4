package dev.hindsight.gateway.access;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The proxies whose word for a client's address is taken. Anyone else could make one up. */
public final class Proxies {
  private static final AsciiString FORWARDED_FOR = AsciiString.cached("x-forwarded-for");
  private static final AsciiString FORWARDED_PROTO = AsciiString.cached("x-forwarded-proto");

  private final List<IpSubnetFilterRule> networks;

  Proxies(List<String> networks) {
    this.networks = networks.stream().map(Proxies::network).toList();
  }

  private static IpSubnetFilterRule network(String text) {
    String[] parts = text.split("/", 2);
    try {
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      int bits =
          parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * address.getAddress().length;
      return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException _) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a proxy is an address or a network, such as 10.0.0.0/24, not '" + text + "'");
    }
  }

  /** Each proxy adds its own peer at the end, so the list is read back to the first stranger. */
  public void findClient(Exchange exchange) {
    if (networks.isEmpty() || !isTrusted(exchange.client())) {
      return;
    }
    InetAddress client = exchange.client();
    String[] hops = exchange.headerList(FORWARDED_FOR).split(",", -1);
    for (int at = hops.length - 1; at >= 0 && isTrusted(client); at--) {
      InetAddress hop = NetUtil.createInetAddressFromIpAddressString(hops[at].strip());
      if (hop == null) {
        break;
      }
      client = hop;
    }
    exchange.forwardedFor(client, "https".equals(exchange.header(FORWARDED_PROTO)));
  }

  private boolean isTrusted(InetAddress address) {
    InetSocketAddress peer = new InetSocketAddress(address, 0);
    return networks.stream().anyMatch(network -> network.matches(peer));
  }
}

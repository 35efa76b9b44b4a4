package dev.hindsight.node.deploy;

import dev.hindsight.node.config.Usage;
import io.netty.util.NetUtil;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a hosts file, {@code HOST[:PORT] [ZONE] [cores=N]}. Each line becomes a node.
 *
 * @param cores 0 if the line does not say
 */
public record Host(String host, int port, String zone, int cores) {
  private static final String CORES = "cores=";
  private static final java.util.regex.Pattern ADDRESS =
      java.util.regex.Pattern.compile(
          "([A-Za-z0-9][A-Za-z0-9._-]*|\\[[0-9A-Fa-f:.]+\\])(?::([0-9]{1,5}))?");

  public Host(String host, int port, String zone) {
    this(host, port, zone, 0);
  }

  /** A host with no zone is its own zone. One that is listed again with no port gets the next. */
  public static List<Host> parse(String text, int firstPort) {
    List<Host> hosts = new ArrayList<>();
    int number = 0;
    for (String line : text.lines().toList()) {
      number++;
      String[] fields = line.replaceFirst("#.*", "").strip().split("[\\s,]+");
      if (fields.length == 1 && fields[0].isEmpty()) {
        continue;
      }
      String problem = "line " + number + " of the hosts file ";
      String last = fields[fields.length - 1];
      boolean sized = fields.length > 1 && last.startsWith(CORES);
      int others = fields.length - (sized ? 1 : 0);
      Usage.require(
          (others == 1 || others == 2)
              && ADDRESS.matcher(fields[0]).matches()
              && (!sized || last.matches(CORES + "[1-9][0-9]{0,3}")),
          problem + "is not HOST[:PORT] [ZONE] [cores=N]");
      Host place = of(fields[0], others == 2 ? fields[1] : null, firstPort, hosts);
      Host host =
          sized
              ? new Host(
                  place.host,
                  place.port,
                  place.zone,
                  Integer.parseInt(last.substring(CORES.length())))
              : place;
      Usage.require(
          hosts.stream().noneMatch(other -> other.address().equals(host.address())),
          problem + "repeats " + host.address());
      hosts.add(host);
    }
    Usage.require(!hosts.isEmpty(), "the hosts file names no host");
    return hosts;
  }

  public static Host of(String address, @Nullable String zone, int firstPort, List<Host> earlier) {
    java.util.regex.Matcher parts = ADDRESS.matcher(address);
    Usage.require(parts.matches(), "'" + address + "' is not HOST[:PORT]");
    String host = parts.group(1);
    Usage.require(
        host.startsWith("[") || URI.create("https://" + host).getHost() != null,
        "clients cannot use '"
            + host
            + "' in a URL; give a name of letters, digits, '-' and '.', or an address");
    int port =
        parts.group(2) != null
            ? Integer.parseInt(parts.group(2))
            : firstPort + (int) earlier.stream().filter(other -> other.host.equals(host)).count();
    return new Host(host, Usage.port(port), zone == null ? host : zone);
  }

  public String address() {
    return host + ":" + port;
  }

  public static boolean isNumeric(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Whether it is the name of a machine, and not an address or loopback. */
  public static boolean isName(String host) {
    return !isNumeric(host) && !host.equals("localhost");
  }
}

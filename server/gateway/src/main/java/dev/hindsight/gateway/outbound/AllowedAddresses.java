package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** URL prefixes. Scheme, host and port must be equal, and the path match in whole segments. */
public final class AllowedAddresses {
  /** Steps up the path, in the spellings that servers resolve. */
  private static final Pattern CLIMBING = Pattern.compile("(^|[/\\\\])\\.\\.([/\\\\;]|$)");

  private final Supplier<List<String>> allowed;

  /** Refuses a list with anything but web addresses. */
  public AllowedAddresses(List<String> prefixes) {
    this(() -> prefixes);
    prefixes();
  }

  /** Follows a list that changes. */
  public AllowedAddresses(Supplier<List<String>> allowed) {
    this.allowed = allowed;
  }

  private List<URI> prefixes() {
    List<URI> prefixes = new ArrayList<>();
    for (String text : allowed.get()) {
      URI prefix = web(text);
      if (prefix == null) {
        throw new HindsightException(
            ErrorCode.BAD_REQUEST, "an allowed address must be an http or https URL: " + text);
      }
      prefixes.add(prefix);
    }
    return prefixes;
  }

  /** The address, if it may be opened. */
  URI check(String text) {
    URI address = web(text);
    if (address == null || prefixes().stream().noneMatch(prefix -> covers(prefix, address))) {
      throw new HindsightException(
          ErrorCode.ADDRESS_NOT_ALLOWED,
          "the operator has not allowed the address <" + text + ">; see --allow-address");
    }
    return address;
  }

  private static @Nullable URI web(String text) {
    try {
      URI address = new URI(text);
      return String.valueOf(address.getScheme()).matches("(?i)https?")
              && address.getHost() != null
              && address.getUserInfo() == null
              && !CLIMBING.matcher(address.getPath()).find()
          ? address
          : null;
    } catch (URISyntaxException _) {
      return null;
    }
  }

  private static boolean covers(URI prefix, URI address) {
    String folder = prefix.getRawPath().replaceFirst("/?$", "/");
    return isSameServer(prefix, address)
        && (address.getRawPath() + "/").startsWith(folder)
        && (prefix.getRawQuery() == null || prefix.getRawQuery().equals(address.getRawQuery()));
  }

  static boolean isSameServer(URI one, URI other) {
    return one.getScheme().equalsIgnoreCase(other.getScheme())
        && one.getHost().equalsIgnoreCase(other.getHost())
        && port(one) == port(other);
  }

  private static int port(URI address) {
    int usual = address.getScheme().equalsIgnoreCase("https") ? 443 : 80;
    return address.getPort() < 0 ? usual : address.getPort();
  }
}

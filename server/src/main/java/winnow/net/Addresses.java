package winnow.net;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** HOST:PORT texts. */
public final class Addresses {
  private Addresses() {}

  public static InetSocketAddress resolve(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  public static String of(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }
}

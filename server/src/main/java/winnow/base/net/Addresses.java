package winnow.base.net;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** HOST:PORT texts. */
public final class Addresses {
  private Addresses() {}

  public static InetSocketAddress resolve(String address) {
    return new InetSocketAddress(host(address), port(address));
  }

  public static String of(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }

  public static String host(String address) {
    return HostAndPort.fromString(address).getHost();
  }

  public static int port(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    if (!parsed.hasPort()) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, "'" + address + "' is not HOST:PORT");
    }
    return parsed.getPort();
  }
}

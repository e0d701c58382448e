package winnow.base.net;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** HOST:PORT texts. */
public final class Addresses {
  private Addresses() {}

  public static InetSocketAddress resolve(String address) {
    return new InetSocketAddress(host(address), port(address));
  }

  /**
   * Whether the machine there says that nobody listens on the port. That of a process that only
   * stands still accepts, and one that is gone or cut off says nothing. It blocks.
   */
  public static boolean refuses(String address, int timeoutMillis) {
    try (Socket socket = new Socket()) {
      socket.connect(resolve(address), timeoutMillis);
      return false;
    } catch (IOException failure) {
      return failure instanceof ConnectException;
    }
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

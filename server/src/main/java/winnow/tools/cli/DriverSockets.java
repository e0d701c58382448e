package winnow.tools.cli;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * A factory that the JDBC driver makes by name, and asks only for sockets that are not connected.
 */
public abstract class DriverSockets extends SocketFactory {
  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) {
    throw new UnsupportedOperationException();
  }
}

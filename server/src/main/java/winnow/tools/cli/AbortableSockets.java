package winnow.tools.cli;

import java.net.Socket;
import java.net.SocketException;

/**
 * Sockets that can be closed while a write is stuck, as to a frozen node. Without a time to linger,
 * closing a TLS connection waits for that write.
 */
public final class AbortableSockets extends DriverSockets {
  private static final int LINGER_SECONDS = 1;

  @Override
  public Socket createSocket() throws SocketException {
    Socket socket = new Socket();
    socket.setSoLinger(true, LINGER_SECONDS);
    return socket;
  }
}

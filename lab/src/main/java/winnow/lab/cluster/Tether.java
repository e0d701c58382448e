package winnow.lab.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps hold of a connection's plain socket, so that another thread can cut it. The driver's own
 * timeout covers no write, and its abort waits for a TLS write that is stuck.
 */
public final class Tether {
  private static final ScopedValue<Tether> CONNECTING = ScopedValue.newInstance();

  private volatile @Nullable Socket socket;

  Connection connect(Endpoints endpoints, int node, int answerTimeoutSeconds) throws SQLException {
    Endpoints tethered = endpoints.withOption("socketFactory=" + Sockets.class.getName());
    return ScopedValue.where(CONNECTING, this)
        .call(() -> tethered.connect(node, answerTimeoutSeconds));
  }

  void cut() {
    Socket held = socket;
    try {
      if (held != null) {
        held.close();
      }
    } catch (IOException _) {
      // The socket is of no more use either way.
    }
  }

  /** The driver makes this by name, and asks it only for sockets that are not connected. */
  public static final class Sockets extends SocketFactory {
    @Override
    public Socket createSocket() {
      Socket made = new Socket();
      if (CONNECTING.isBound()) {
        CONNECTING.get().socket = made;
      }
      return made;
    }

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
}

package winnow.lab.cluster;

import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import winnow.tools.cli.DriverSockets;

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

  public static final class Sockets extends DriverSockets {
    @Override
    public Socket createSocket() {
      Socket made = new Socket();
      if (CONNECTING.isBound()) {
        CONNECTING.get().socket = made;
      }
      return made;
    }
  }
}

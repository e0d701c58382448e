package winnow.tools.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Stands before a store, and hangs up on the requests that a test picks. */
final class BrokenDownloads implements AutoCloseable {
  final AtomicInteger broken = new AtomicInteger();
  volatile Predicate<String> breaks = _ -> false;
  private final ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int storePort;

  BrokenDownloads(S3Server store) throws IOException {
    storePort = URI.create(store.endpoint()).getPort();
    Thread.ofVirtual().start(this::accept);
  }

  String endpoint() {
    return "http://127.0.0.1:" + door.getLocalPort();
  }

  private void accept() {
    while (!door.isClosed()) {
      try {
        Socket client = door.accept();
        Socket store = new Socket(InetAddress.getLoopbackAddress(), storePort);
        Thread.ofVirtual().start(() -> pass(client, store, text -> breaks.test(text)));
        Thread.ofVirtual().start(() -> pass(store, client, _ -> false));
      } catch (IOException _) {
        // It has been closed, or the client tries again.
      }
    }
  }

  private void pass(Socket from, Socket to, Predicate<String> hangsUp) {
    try (from;
        to) {
      OutputStream out = to.getOutputStream();
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (hangsUp.test(new String(bytes, 0, count, ISO_8859_1))) {
          broken.incrementAndGet();
          return;
        }
        out.write(bytes, 0, count);
      }
    } catch (IOException _) {
      // The other direction has ended.
    }
  }

  @Override
  public void close() throws IOException {
    door.close();
  }
}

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
import winnow.lab.cluster.Pause;

/** Stands before a store, and hangs up on the requests that a test picks, or slows its answers. */
final class BrokenDownloads implements AutoCloseable {
  private static final int DROP_BYTES = 256;

  final AtomicInteger broken = new AtomicInteger();
  volatile Predicate<String> breaks = _ -> false;
  volatile long tricklesUntilNanos = System.nanoTime();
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
        int sent = 0;
        for (; from.getPort() == storePort && sent < count && trickles(); sent += DROP_BYTES) {
          out.write(bytes, sent, Math.min(DROP_BYTES, count - sent));
          Pause.millis(100);
        }
        out.write(bytes, Math.min(sent, count), Math.max(0, count - sent));
      }
    } catch (IOException _) {
      // The other direction has ended.
    }
  }

  private boolean trickles() {
    return System.nanoTime() - tricklesUntilNanos < 0;
  }

  @Override
  public void close() throws IOException {
    door.close();
  }
}

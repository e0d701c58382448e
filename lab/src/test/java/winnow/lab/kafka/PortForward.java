package winnow.lab.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes the connections of one loopback port on to another, until it is cut. */
final class PortForward implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ServerSocket listener;

  PortForward(int toPort) throws IOException {
    this(0, toPort);
  }

  PortForward(int fromPort, int toPort) throws IOException {
    listener = new ServerSocket(fromPort, 50, InetAddress.getLoopbackAddress());
    threads.execute(() -> accept(toPort));
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void accept(int toPort) {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), toPort);
        threads.execute(() -> copy(near, far));
        threads.execute(() -> copy(far, near));
      }
    } catch (IOException _) {
      // It has been cut.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // Both ends learn of it, since their sockets close.
    }
  }

  void cut() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  @Override
  public void close() throws IOException {
    cut();
  }
}

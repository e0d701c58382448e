package winnow.lab.promises;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import javax.net.SocketFactory;

/**
 * Counts a command's tries to connect, since its SQL driver makes one factory for each, however
 * many hosts it asks. That tells a command that never got in from one that gave up halfway.
 */
public final class Witness extends SocketFactory {
  /** For the driver, in the command's process. Adds a byte to the file. */
  public Witness(String tally) throws IOException {
    Files.write(Path.of(tally), new byte[1], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Reads the count of a command that has ended, and removes its file. */
  static long takeCount(Path tally) {
    long tries = tally.toFile().length();
    return tally.toFile().delete() ? tries : 0;
  }

  /** What to add to the command's URL. */
  static String options(Path tally) {
    return "socketFactory="
        + Witness.class.getName()
        + "&socketFactoryArg="
        + URLEncoder.encode(tally.toString(), StandardCharsets.UTF_8);
  }

  @Override
  public Socket createSocket() {
    return new Socket();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw unused();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort)
      throws IOException {
    throw unused();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
      throws IOException {
    throw unused();
  }

  private static SocketException unused() {
    return new SocketException("the driver connects its sockets itself");
  }
}

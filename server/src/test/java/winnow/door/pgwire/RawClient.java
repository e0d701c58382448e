package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import winnow.base.value.ByteSink;

/** A client that sends whatever bytes a test wants. */
final class RawClient implements AutoCloseable {
  final Socket socket;
  final DataInputStream in;

  RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** A message of strings, which get their zero byte, shorts, ints and bytes; type 0 has none. */
  static byte[] message(int type, Object... fields) {
    ByteSink out = new ByteSink(0);
    if (type != 0) {
      out.put(type);
    }
    int start = out.size();
    out.putInt(0);
    for (Object field : fields) {
      switch (field) {
        case String text -> out.putText(text + "\0");
        case Short number -> out.putShort(number);
        case Integer number -> out.putInt(number);
        default -> out.put((byte[]) field);
      }
    }
    out.setInt(start, out.size() - start);
    return out.toBytes();
  }

  static byte[] startup() {
    return message(0, 3 << 16, "user", "winnow", "");
  }

  RawClient logIn() throws IOException {
    send(startup());
    readUntil('Z');
    return this;
  }

  void send(byte[]... messages) throws IOException {
    for (byte[] message : messages) {
      socket.getOutputStream().write(message);
    }
  }

  /** The types of the messages up to and with this one, each error followed by its SQLSTATE. */
  String readUntil(char last) throws IOException {
    StringBuilder seen = new StringBuilder();
    int type;
    do {
      type = in.readUnsignedByte();
      String body = new String(in.readNBytes(in.readInt() - 4), UTF_8);
      seen.append((char) type);
      if (type == 'E') {
        int code = body.indexOf("\0C") + 2;
        seen.append('(').append(body, code, code + 5).append(')');
      }
    } while (type != last);
    return seen.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

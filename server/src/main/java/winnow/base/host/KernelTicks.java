package winnow.base.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the seconds in which Linux has run, which it also does while this process is paused. A
 * clock cannot tell that, since it may catch up after the whole machine has stood still.
 *
 * <p>The count is that of the keep-alive probes on a socket that is connected to itself. The kernel
 * sends each a good second after the last, and makes up for none. So it loses about 2%.
 */
final class KernelTicks {
  private static final Logger LOG = LoggerFactory.getLogger(KernelTicks.class);
  private static final int AF_INET = 2;
  private static final int SOCK_STREAM_CLOEXEC = 0x80001;
  private static final int SOL_SOCKET = 1;
  private static final int SO_KEEPALIVE = 9;
  private static final int SOL_TCP = 6;
  private static final int TCP_KEEPIDLE = 4;
  private static final int TCP_KEEPINTVL = 5;
  private static final int TCP_INFO = 11;
  private static final int SOCKADDR_BYTES = 16;
  private static final int SIN_ADDR_OFFSET = 4;
  private static final int TCPI_SEGS_IN_OFFSET = 140;

  /** The socket receives both the probe and its answer. */
  private static final int SEGMENTS_PER_SECOND = 2;

  /** Negative if there is none. */
  private static final int SOCKET = open();

  private KernelTicks() {}

  /** From an arbitrary start. It is 0 where the system does not tell. */
  static long millis() {
    if (SOCKET < 0) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(TCPI_SEGS_IN_OFFSET + Integer.BYTES, Long.BYTES);
      MemorySegment size = arena.allocateFrom(JAVA_INT, (int) info.byteSize());
      call("getsockopt", SOCKET, SOL_TCP, TCP_INFO, info, size);
      long segments = Integer.toUnsignedLong(info.get(JAVA_INT, TCPI_SEGS_IN_OFFSET));
      return 1000 * segments / SEGMENTS_PER_SECOND;
    } catch (IOException _) {
      return 0;
    }
  }

  private static int open() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocate(SOCKADDR_BYTES, Long.BYTES);
      address.set(JAVA_SHORT, 0, (short) AF_INET);
      address
          .asSlice(SIN_ADDR_OFFSET)
          .copyFrom(arena.allocateFrom(JAVA_BYTE, InetAddress.ofLiteral("127.0.0.1").getAddress()));
      MemorySegment one = arena.allocateFrom(JAVA_INT, 1);
      int socket = call("socket", AF_INET, SOCK_STREAM_CLOEXEC, 0);
      call("setsockopt", socket, SOL_TCP, TCP_KEEPIDLE, one, Integer.BYTES);
      call("setsockopt", socket, SOL_TCP, TCP_KEEPINTVL, one, Integer.BYTES);
      call("bind", socket, address, SOCKADDR_BYTES);
      call("getsockname", socket, address, arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES));
      call("connect", socket, address, SOCKADDR_BYTES);
      call("setsockopt", socket, SOL_SOCKET, SO_KEEPALIVE, one, Integer.BYTES);
      return socket;
    } catch (IOException failure) {
      LOG.debug("A long pause of this process will pass for one of its machine", failure);
      return -1;
    }
  }

  /** Each argument is an int or a pointer. */
  private static int call(String name, Object... arguments) throws IOException {
    MemoryLayout[] types =
        Arrays.stream(arguments)
            .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    int result;
    try {
      result =
          (int)
              Advice.function(name, FunctionDescriptor.of(JAVA_INT, types))
                  .invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
    if (result < 0) {
      throw new IOException(name + " failed");
    }
    return result;
  }
}

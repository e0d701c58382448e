package winnow.base.host;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/**
 * How long this process's cores have had nothing to do. The process's own use cannot tell, since
 * the kernel, other programs and a virtual machine's host take their parts too.
 */
final class IdleTime {
  private static final String ALLOWED = "Cpus_allowed:";
  private static final String CORE = "cpu";
  private static final int IDLE = 4;
  private static final int AWAITING_DISK = 5;
  private static final long MILLIS_PER_TICK = 10;

  private IdleTime() {}

  /** The mean of those cores since the boot. Empty where the system does not tell. */
  static OptionalLong millis() {
    try {
      return millis(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  static OptionalLong millis(List<String> status, List<String> stat) {
    BigInteger allowed =
        status.stream()
            .filter(line -> line.startsWith(ALLOWED))
            .map(line -> line.substring(ALLOWED.length()).strip().replace(",", ""))
            .map(mask -> new BigInteger(mask, 16))
            .findFirst()
            .orElse(BigInteger.ZERO);
    return stat.stream()
        .filter(line -> line.startsWith(CORE) && !line.startsWith(CORE + " "))
        .map(line -> Splitter.on(' ').splitToList(line.substring(CORE.length())))
        .filter(core -> allowed.testBit(Integer.parseInt(core.getFirst())))
        .mapToLong(core -> Long.parseLong(core.get(IDLE)) + Long.parseLong(core.get(AWAITING_DISK)))
        .average()
        .stream()
        .mapToLong(ticks -> Math.round(ticks * MILLIS_PER_TICK))
        .findFirst();
  }
}

package winnow.base.host;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A monotonic clock that outlasts a process, though not the machine's boot, which it names. */
public record Uptime(String boot, long millis) {
  /** Empty where the system does not tell. */
  static Optional<Uptime> ofThisMachine() {
    try {
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      String seconds =
          Splitter.on(' ').splitToList(Files.readString(Path.of("/proc/uptime"))).getFirst();
      return Optional.of(new Uptime(boot, new BigDecimal(seconds).movePointRight(3).longValue()));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }
}

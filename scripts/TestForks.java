import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Prints how many test JVMs fit side by side. Unlike nproc, Java knows a container's limits. */
void main() {
  var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  long fit =
      Math.min(machine.getAvailableProcessors() / 8, machine.getTotalMemorySize() / (7L << 30));
  IO.println(Math.clamp(fit, 1, 4));
}

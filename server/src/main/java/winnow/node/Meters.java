package winnow.node;

import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import java.time.Duration;
import java.util.List;
import winnow.base.host.Host;
import winnow.query.engine.QueryEngine.SystemTable;

/** {@code sys.meters}: this node's counters and gauges, rounded to whole numbers. */
final class Meters {
  private Meters() {}

  static SystemTable table(Host host) {
    FunctionCounter.builder("winnow.process.cpu.millis", ProcessHandle.current(), Meters::cpuMillis)
        .register(host.meters());
    FunctionCounter.builder("winnow.process.up.millis", host, Host::nowMillis)
        .register(host.meters());
    Runtime runtime = Runtime.getRuntime();
    Gauge.builder("winnow.heap.used.bytes", () -> runtime.totalMemory() - runtime.freeMemory())
        .register(host.meters());
    Gauge.builder("winnow.heap.max.bytes", runtime::maxMemory).register(host.meters());
    Gauge.builder("winnow.disk.free.bytes", host.disk()::freeBytes).register(host.meters());
    return new Listing<>("meters", _ -> plain(host))
        .text("name", meter -> meter.getId().getName())
        .text("tags", Meters::tags)
        .number("value", meter -> Math.round(meter.measure().iterator().next().getValue()));
  }

  private static double cpuMillis(ProcessHandle process) {
    return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private static List<Meter> plain(Host host) {
    return host.meters().getMeters().stream()
        .filter(m -> m instanceof Counter || m instanceof FunctionCounter || m instanceof Gauge)
        .toList();
  }

  private static String tags(Meter meter) {
    return meter.getId().getTags().stream()
        .map(tag -> tag.getKey() + "=" + tag.getValue())
        .collect(joining(","));
  }
}

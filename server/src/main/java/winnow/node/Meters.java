package winnow.node;

import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.base.host.Host;
import winnow.door.session.role.ShownLabels;
import winnow.query.sql.catalog.SystemTable;

/** {@code sys.meters}: this node's counters and gauges, rounded to whole numbers. */
final class Meters {
  private record Series(String name, String tags) {}

  private Meters() {}

  static SystemTable table(Host host, Health health) {
    FunctionCounter.builder("winnow.process.cpu.millis", ProcessHandle.current(), Meters::cpuMillis)
        .register(host.meters());
    FunctionCounter.builder("winnow.process.up.millis", host, Host::nowMillis)
        .register(host.meters());
    FunctionCounter.builder("winnow.process.compiling.millis", host, _ -> compilingMillis())
        .register(host.meters());
    FunctionCounter.builder("winnow.process.collecting.millis", host, _ -> collectingMillis())
        .register(host.meters());
    Runtime runtime = Runtime.getRuntime();
    Gauge.builder("winnow.heap.used.bytes", () -> runtime.totalMemory() - runtime.freeMemory())
        .register(host.meters());
    Gauge.builder("winnow.heap.max.bytes", runtime::maxMemory).register(host.meters());
    Gauge.builder("winnow.disk.free.bytes", host.disk()::freeBytes).register(host.meters());
    return new Listing<>(
            "meters",
            state -> values(host, new ShownLabels(health.look().confirm(state.catalog()))))
        .text("name", row -> row.getKey().name())
        .text("tags", row -> row.getKey().tags())
        .number("value", row -> Math.round(row.getValue()));
  }

  private static List<Map.Entry<Series, Double>> values(Host host, ShownLabels labels) {
    Map<Series, Double> values = new LinkedHashMap<>();
    for (Meter meter : plain(host)) {
      Series series = new Series(meter.getId().getName(), tags(meter, labels));
      values.merge(series, meter.measure().iterator().next().getValue(), Double::sum);
    }
    return List.copyOf(values.entrySet());
  }

  private static double cpuMillis(ProcessHandle process) {
    return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private static double compilingMillis() {
    return (double) ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  private static double collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToDouble(collector -> (double) collector.getCollectionTime())
        .sum();
  }

  private static List<Meter> plain(Host host) {
    return host.meters().getMeters().stream()
        .filter(m -> m instanceof Counter || m instanceof FunctionCounter || m instanceof Gauge)
        .toList();
  }

  private static String tags(Meter meter, ShownLabels labels) {
    return meter.getId().getTags().stream()
        .map(tag -> tag.getKey() + "=" + labels.value(tag.getKey(), tag.getValue()))
        .collect(joining(","));
  }
}

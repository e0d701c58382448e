package winnow.base.host;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** A host with another network in place of its own. */
public record Rewired(Host host, Network network) implements Host {
  @Override
  public Loop loop(String name) {
    return host.loop(name);
  }

  @Override
  public Loop lightLoop(String name) {
    return host.lightLoop(name);
  }

  @Override
  public void hurry() {
    host.hurry();
  }

  @Override
  public long nowMillis() {
    return host.nowMillis();
  }

  @Override
  public long cpuMicros() {
    return host.cpuMicros();
  }

  @Override
  public Optional<Uptime> uptime() {
    return host.uptime();
  }

  @Override
  public OptionalLong idleMillis() {
    return host.idleMillis();
  }

  @Override
  public long kernelMillis() {
    return host.kernelMillis();
  }

  @Override
  public long wallMillis() {
    return host.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return host.random();
  }

  @Override
  public Disk disk() {
    return host.disk();
  }

  @Override
  public DiskRoom room() {
    return host.room();
  }

  @Override
  public Settings settings() {
    return host.settings();
  }

  @Override
  public MeterRegistry meters() {
    return host.meters();
  }

  @Override
  public long memoryBytes() {
    return host.memoryBytes();
  }

  @Override
  public long busyMicros() {
    return host.busyMicros();
  }

  @Override
  public int cores() {
    return host.cores();
  }
}

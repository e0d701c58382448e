package winnow.base.host;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * All that protocol logic knows of its machine. Code that takes its threads, time, chance, disk and
 * network only from here runs unchanged, and repeatably, in the simulator.
 */
public interface Host {
  /** A new loop with its own thread. */
  Loop loop(String name);

  /**
   * A new loop whose tasks are short, and never wait, not even for the disk. While it is idle, a
   * thread that gives it a task may {@link LightLoops run} that too. So it has no {@link
   * #cpuMicros} of its own.
   */
  default Loop lightLoop(String name) {
    return loop(name);
  }

  /** Notes that a feed awaits this node's short tasks, and will send again at once. */
  default void hurry() {}

  /** Monotonic time, from an arbitrary start. */
  long nowMillis();

  /** The processor time that the calling loop's thread has used, from an arbitrary start. */
  default long cpuMicros() {
    return 1000 * nowMillis();
  }

  /** The processor time that the whole process has used, divided by its cores. */
  default long busyMicros() {
    return 0;
  }

  /** How long the process's cores have been idle, on average. Empty if it is not known. */
  default OptionalLong idleMillis() {
    return OptionalLong.empty();
  }

  /**
   * A clock that goes on while the process is paused, and not while its machine stands still. It
   * may be slow, or stand, but never gains more than a second.
   */
  default long kernelMillis() {
    return 0;
  }

  /** The time of day. It may jump, so it is for display only. */
  long wallMillis();

  /** Empty if it is not known. It may block. */
  default Optional<Uptime> uptime() {
    return Optional.empty();
  }

  /** A new generator, for one loop's use. */
  RandomGenerator random();

  Disk disk();

  /** The one account of that disk's free space. The first call may wait for the disk. */
  DiskRoom room();

  Network network();

  default Patience patience() {
    return network().patience();
  }

  Settings settings();

  MeterRegistry meters();

  /** The heap that the node's parts share out between them. */
  long memoryBytes();

  int cores();
}

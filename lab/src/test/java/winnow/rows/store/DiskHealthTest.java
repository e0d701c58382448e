package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskCalls;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.host.Shortage;
import winnow.sim.World;

/** Which disks count as broken, so that their copies are made anew elsewhere. */
class DiskHealthTest {
  private static final long PLENTY = 1L << 40;

  private final DiskCalls calls = new DiskCalls();
  private long freeBytes = PLENTY;
  private UncheckedIOException refusal;
  private DiskHealth health;

  @ParameterizedTest
  @CsvSource({
    "Input/output error,false,true",
    "Read-only file system,false,true",
    "Structure needs cleaning,false,true",
    "Input/output error,true,true",
    "No space left on device,true,false",
    "No space left on device,false,false",
    "Disk quota exceeded,false,false",
    "Kein Platz,true,false",
    "Too many open files,false,false"
  })
  void aDiskIsBrokenWhileTestWritesKeepFailingButNotForLackOfSpace(
      String reason, boolean full, boolean broken) {
    World world = start();
    freeBytes = full ? 0 : PLENTY;
    refusal = Shortage.orFailure(new IOException(reason));

    failOtherWrites(world, 25);
    assertThat(calls.seemBroken()).isFalse();
    failOtherWrites(world, 15);
    assertThat(calls.seemBroken()).isEqualTo(broken);

    refusal = null;
    freeBytes = PLENTY;
    world.runFor(12_000);
    assertThat(calls.seemBroken()).isFalse();
    health.reserve(1);
  }

  @Test
  void oneFileThatKeepsFailingDoesNotMakeADiskBroken() {
    failOtherWrites(start(), 60);
    assertThat(calls.seemBroken()).isFalse();
  }

  private void failOtherWrites(World world, int seconds) {
    for (int i = 0; i < seconds; i++) {
      health.failed(new UncheckedIOException(new IOException("Input/output error")));
      world.runFor(1_000);
    }
  }

  private World start() {
    World world =
        new World(
            1,
            Settings.DEFAULTS,
            (host, ledger) -> health = DiskHealth.start(faulty(host), ledger));
    world.addNodes(1);
    world.runFor(2_000);
    return world;
  }

  private Host faulty(Host host) {
    Disk disk =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "calls" -> Optional.of(calls);
                  case "freeBytes" -> freeBytes;
                  default -> {
                    if (refusal != null) {
                      throw refusal;
                    }
                    yield method.invoke(host.disk(), arguments);
                  }
                });
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("disk") ? disk : method.invoke(host, arguments));
  }
}

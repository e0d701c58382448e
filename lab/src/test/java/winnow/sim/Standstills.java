package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Checks of how long the watermark of a simulated cluster stands. */
final class Standstills {
  private Standstills() {}

  /** A wait that does not end would be another bug than a long one. */
  static void awaitNumberedRows(ScaleRun run) {
    long numbered = run.state().order().numbered();
    run.world.runUntil(() -> run.state().watermark() >= numbered, 60_000);
  }

  /** Such faults show with only some seeds, so one that passes proves nothing. */
  static void noSeedStandsStill(String what, LongUnaryOperator standstillMillis) {
    LongStream.rangeClosed(1, 8)
        .map(standstillMillis)
        .forEach(millis -> assertThat(millis).as(what).isLessThan(5_000));
  }
}

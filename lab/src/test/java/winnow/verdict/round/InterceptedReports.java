package winnow.verdict.round;

import java.util.function.Consumer;

/** Hands each report to a test, which may pass it on to the real ones. */
public record InterceptedReports(Reports real, Consumer<Report> interceptor) implements Reports {
  @Override
  public void submit(Report report) {
    interceptor.accept(report);
  }

  @Override
  public void withdrawVerdicts(long hashFrom, long hashTo) {
    real.withdrawVerdicts(hashFrom, hashTo);
  }
}

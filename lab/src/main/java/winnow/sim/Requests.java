package winnow.sim;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * How the simulated clients reach the nodes.
 *
 * @param outcomes counts what became of each request
 */
record Requests(World world, Map<SimHost, Services> services, Map<String, Integer> outcomes) {
  Services on(SimNode node) {
    return Objects.requireNonNull(services.get(node.host()));
  }

  /** Checks run as events of their own, since a future would swallow their failure. */
  <T> CompletableFuture<T> observe(
      String what, SimNode node, CompletableFuture<T> answer, Consumer<T> check) {
    SimHost process = node.host();
    answer.whenComplete(
        (value, failure) -> {
          if (!process.isAlive()) {
            return;
          }
          world.after(
              0,
              () -> {
                if (failure == null) {
                  outcomes.merge(what + " answered", 1, Integer::sum);
                  check.accept(value);
                } else {
                  WinnowException error = WinnowException.of(failure);
                  outcomes.merge(what + " " + error.state().code(), 1, Integer::sum);
                  if (error.state().equals(SqlState.INTERNAL)) {
                    throw new AssertionError(Invariant.ERRORS_ARE_CODED + ": " + what, error);
                  }
                }
              });
        });
    return answer;
  }
}

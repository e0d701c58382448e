package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class LogLoopsTest {
  private final List<Runnable> first = new ArrayList<>();
  private final List<Runnable> second = new ArrayList<>();
  private final LogLoops loops = new LogLoops(List.<Executor>of(first::add, second::add));

  @Test
  void anExtentKeepsItsLoopWhileItHasTasksAndThenTakesAnIdleOne() {
    loops.execute(2, () -> loops.execute(2, () -> {}));
    loops.execute(4, () -> {});
    assertThat(first).hasSize(1);
    assertThat(second).hasSize(1);

    second.removeFirst().run();
    first.removeFirst().run();
    assertThat(first).as("the task that the first one gave").hasSize(1);
    assertThat(second).isEmpty();

    first.removeFirst().run();
    loops.execute(4, () -> {});
    loops.execute(2, () -> {});
    loops.execute(2, () -> {});
    assertThat(first).hasSize(1);
    assertThat(second).hasSize(2);
  }
}

package winnow.rows.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long HEAVY = 1;
  private static final long LIGHT = 2;

  private final Admission admission = new Admission(1000);

  @Test
  void nothingIsAdmittedWhileTheWindowIsFull() {
    admission.offer(statement(HEAVY, 1, 1500));
    admission.offer(statement(HEAVY, 2, 10));
    WriteStatement first = admission.poll(0);
    assertThat(admission.poll(0)).isNull();
    admission.release(first, true);
    assertThat(admission.poll(0).rows()).isEqualTo(2);
  }

  @Test
  void aLightFeedPassesTheBacklogOfAHeavyOneAndEachKeepsItsOrder() {
    for (int i = 1; i <= 4; i++) {
      admission.offer(statement(HEAVY, i, 1000));
    }
    WriteStatement first = admission.poll(0);
    admission.offer(statement(LIGHT, 11, 100));
    admission.offer(statement(LIGHT, 12, 100));
    admission.release(first, true);
    List<Integer> order = new ArrayList<>();
    for (WriteStatement next = admission.poll(0); next != null; next = admission.poll(0)) {
      order.add(next.rows());
      admission.release(next, true);
    }
    assertThat(order).containsExactly(11, 12, 2, 3, 4);
  }

  private static WriteStatement statement(long feed, int label, long cost) {
    return new WriteStatement(
        feed, 0, 1, label, 1, cost, null, List.of(), new CompletableFuture<>());
  }
}

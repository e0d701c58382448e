package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  @Test
  void theSharesLeaveAnEighthOfTheHeap() {
    long heapBytes = 1 << 30;
    assertThat(Arrays.stream(HeapShare.values()).mapToLong(share -> share.of(heapBytes)).sum())
        .isLessThanOrEqualTo(heapBytes * 7 / 8);
  }
}

package winnow.base.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import winnow.base.host.MemoryPool.Claim;

class MemoryPoolTest {
  private static final int BYTES = 1 << 20;

  private final MemoryPool pool = new MemoryPool(BYTES);

  private Claim holding(long bytes) {
    Claim claim = pool.claim(0);
    claim.resize(bytes);
    return claim;
  }

  @Test
  void claimsThatShareTheWholePoolAllGrowToTheEnd() throws Exception {
    int users = 16;
    CyclicBarrier poolIsFull = new CyclicBarrier(users);
    AtomicLong peak = new AtomicLong();
    List<FutureTask<Long>> sizes = new ArrayList<>();
    for (int user = 0; user < users; user++) {
      sizes.add(
          new FutureTask<>(
              () -> {
                try (Claim claim = holding(BYTES / users)) {
                  poolIsFull.await();
                  while (claim.heldBytes() < BYTES) {
                    claim.resize(2 * claim.heldBytes());
                    peak.accumulateAndGet(pool.usedBytes(), Math::max);
                  }
                  return claim.heldBytes();
                }
              }));
      Thread.startVirtualThread(sizes.getLast());
    }
    for (FutureTask<Long> size : sizes) {
      assertThat(size.get(20, SECONDS)).isEqualTo(BYTES);
    }
    assertThat(peak.get()).isLessThanOrEqualTo(2L * BYTES);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void onlyOneClaimOverdrawsAndAnEmptyOneNever() {
    Claim first = holding(BYTES / 2);
    Claim second = holding(BYTES / 2);
    assertThat(pool.claim(0).awaitResize(1, 0)).isFalse();
    assertThat(first.tryResize(BYTES)).isFalse();

    assertThat(first.awaitResize(BYTES * 3 / 4, 0)).isTrue();
    assertThat(second.awaitResize(BYTES * 3 / 4, 0)).isFalse();
    assertThat(first.awaitResize(BYTES, 0)).isTrue();
    assertThat(second.awaitResize(BYTES * 3 / 4, 0)).isFalse();
  }

  @Test
  void aClaimThatIsLargerThanThePoolCountsInFullAndRunsAlone() {
    Claim small = holding(BYTES / 8);
    Claim huge = pool.claim(0);
    assertThat(huge.awaitResize(3L * BYTES, 0)).isFalse();
    assertThat(pool.usedBytes()).isEqualTo(BYTES / 8);

    small.close();
    huge.resize(3L * BYTES);
    assertThat(pool.usedBytes()).isEqualTo(3L * BYTES);
    huge.resize(4L * BYTES);
    assertThat(pool.usedBytes()).isEqualTo(4L * BYTES);
    assertThat(small.awaitResize(1, 0)).isFalse();

    huge.close();
    assertThat(small.tryResize(BYTES)).isTrue();
  }

  @Test
  void aClaimThatOverdrewAndStallsHoldsNoMoreThanItsSize() throws Exception {
    Claim stalled = holding(BYTES / 8);
    Claim waiting = holding(BYTES / 8);
    Claim ending = holding(BYTES * 3 / 4);
    assertThat(stalled.awaitResize(BYTES / 4, 0)).isTrue();
    CompletableFuture<Void> grown =
        CompletableFuture.runAsync(() -> waiting.resize(BYTES), Thread::startVirtualThread);

    ending.close();

    grown.get(20, SECONDS);
    waiting.close();
    assertThat(pool.claim(0).tryResize(BYTES * 3 / 4)).isTrue();
  }
}

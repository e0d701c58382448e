package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StockTest {
  @Test
  void onlyAVoterMustBeAbleToVoteBeforeItsRestartIsOver() {
    Census.Stock withoutStamps = new Census.Stock(false, 0, 0, List.of());
    assertThat(withoutStamps.hasCaughtUp(/* isVoter= */ false)).isTrue();
    assertThat(withoutStamps.hasCaughtUp(/* isVoter= */ true)).isFalse();
  }

  @Test
  void aRestartIsNotOverWhileAKeyShardIsBehindOrTheFilesAreUnchecked() {
    assertThat(new Census.Stock(true, 0, 1, List.of()).hasCaughtUp(false)).isFalse();
    assertThat(new Census.Stock(true, null, 0, List.of()).hasCaughtUp(false)).isFalse();
  }
}

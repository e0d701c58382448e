package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.sim.SimNode;

class LostKeysTest {
  private static final long TABLE = 7;
  private static final int HOLDER = 4;

  private final Court court = new Court(1, HOLDER);

  /** A rebuild keeps its lists of holders, while a drain hands their copies to others. */
  @Test
  void aHolderThatRetiredAfterItWasListedProvesNoLoss() {
    Cluster before = court.state().cluster();
    SimNode asker = court.world.member(1);
    court.commit(new MemberCommand.SetPhase(HOLDER, Member.Phase.RETIRED));
    court.world.runUntil(() -> asker.ledger().state().cluster().isRetired(HOLDER), 60_000);

    assertThat(LostKeys.tableOf(askSilentHolder(asker, before))).isNull();
    assertThat(LostKeys.tableOf(askSilentHolder(asker, court.state().cluster()))).isEqualTo(TABLE);
  }

  private static WinnowException askSilentHolder(SimNode asker, Cluster listedIn) {
    var context =
        new ShardContext(asker.host(), asker.ledger(), null, null, null, null, null, null);
    var silence = new WinnowException(SqlState.UNAVAILABLE, "no answer");
    return WinnowException.of(
        LostKeys.fromAnyHolder(
                context,
                TABLE,
                listedIn,
                List.of(HOLDER),
                _ -> CompletableFuture.failedFuture(silence))
            .exceptionNow());
  }
}

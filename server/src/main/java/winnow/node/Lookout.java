package winnow.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.raft.restart.Absentees;
import winnow.door.session.role.Access;

/**
 * Who is up, for reports. The ledger can mark a node down only while it has a majority, so without
 * one this node asks the members itself. Safe from any thread.
 */
final class Lookout {
  /**
   * The ledger's state, with the members that are really up.
   *
   * @param refusal why this node cannot read the ledger; empty if it can
   */
  record Outlook(LedgerState state, String refusal) {

    boolean serves() {
      return refusal.isEmpty();
    }

    /** What a role was shown of this node's catalog, or nothing if a REVOKE may have followed. */
    Catalog confirm(Catalog shown) {
      return serves() && shown.version() >= state.catalog().version() ? shown : Access.NOTHING;
    }
  }

  /** Only a node that has finished starting answers. */
  record AreYouUp() implements Request<Boolean> {}

  private record RollCall(long atMillis, CompletableFuture<Outlook> outlook) {}

  private static final long ASK_MILLIS = 1000;

  /** So that a console or a script that keeps asking does not keep dialing every node. */
  private static final long ROLL_CALL_MILLIS = 2000;

  private final Host host;
  private final Ledger ledger;
  private @Nullable RollCall latest;

  Lookout(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    host.network()
        .serve(AreYouUp.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
  }

  /** Blocks for up to a few seconds if there is no majority. */
  Outlook look() {
    String refusal = "no majority: this node cannot reach enough of the ledger's voters";
    try {
      if (ledger.leader() != Network.NOBODY) {
        CompletableFuture<LedgerState> read =
            ledger.read().orTimeout(host.patience().millis(ASK_MILLIS), TimeUnit.MILLISECONDS);
        return new Outlook(WinnowException.await(read), "");
      }
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.CANCELED)) {
        throw failure;
      }
      refusal = failure.state().equals(SqlState.DATA_CORRUPTED) ? failure.getMessage() : refusal;
    }
    return WinnowException.await(rollCall(refusal).copy());
  }

  private synchronized CompletableFuture<Outlook> rollCall(String refusal) {
    if (latest == null || host.nowMillis() - latest.atMillis() > ROLL_CALL_MILLIS) {
      LedgerState state = ledger.state();
      CompletableFuture<String> waits = whoWaits(state.cluster());
      latest =
          new RollCall(
              host.nowMillis(),
              withThoseWhoAnswer(state)
                  .thenCombine(waits, (seen, text) -> new Outlook(seen, refusal + text)));
    }
    return latest.outlook();
  }

  private CompletableFuture<LedgerState> withThoseWhoAnswer(LedgerState state) {
    CompletableFuture<LedgerState> seen = CompletableFuture.completedFuture(state);
    for (Member member : state.cluster().unretired()) {
      seen =
          seen.thenCombine(
              ask(member.id(), new AreYouUp(), false),
              (before, up) -> new MemberCommand.SetUp(member.id(), up).apply(before));
    }
    return seen;
  }

  /** What the first restarted voter that waits has to say. It serves no SQL to say it through. */
  private CompletableFuture<String> whoWaits(Cluster cluster) {
    CompletableFuture<String> said = CompletableFuture.completedFuture("");
    for (int voter : cluster.voters()) {
      said =
          said.thenCombine(
              ask(voter, new Absentees.GiveUp(List.of()), Absentees.NONE),
              (before, waits) ->
                  before.isEmpty() && waits.isNotable()
                      ? ". Node " + voter + " says: " + waits.describe()
                      : before);
    }
    return said;
  }

  private <R> CompletableFuture<R> ask(int member, Request<R> request, R unanswered) {
    return host.network()
        .call(member, request, host.patience().millis(ASK_MILLIS))
        .exceptionally(_ -> unanswered);
  }
}

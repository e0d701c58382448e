package winnow.cluster.raft.membership;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.MemberCommand;

/**
 * The checks of other copies that empty nodes wait for before they replace a member. A check can
 * outlast many of a node's calls, which share it. Only a call that still waits gets its result,
 * since the member may meanwhile have come back with its own folder. It lives on one loop.
 */
public final class Replacements {
  private static final class Check {
    final CompletableFuture<MemberCommand> entry;
    int calls;

    Check(CompletableFuture<MemberCommand> entry) {
      this.entry = entry;
    }
  }

  /** A check ends after the time of this many calls without one. A node calls its seeds in turn. */
  private static final int MISSED_CALLS = 30;

  private final Loop loop;
  private final long patienceMillis;
  private final Map<Long, Check> byIdentity = new HashMap<>();

  /**
   * @param patienceMillis how long a call waits.
   */
  public Replacements(Loop loop, long patienceMillis) {
    this.loop = loop;
    this.patienceMillis = patienceMillis;
  }

  /** The entry that admits the node, from the check that is under way or else from a new one. */
  public CompletableFuture<MemberCommand> await(
      long identity, Supplier<CompletableFuture<MemberCommand>> begin) {
    Check check = byIdentity.computeIfAbsent(identity, _ -> new Check(begin.get()));
    int call = ++check.calls;
    CompletableFuture<MemberCommand> answer = new CompletableFuture<>();
    check.entry.whenCompleteAsync(
        (entry, failure) -> {
          if (failure == null ? answer.complete(entry) : answer.completeExceptionally(failure)) {
            byIdentity.remove(identity, check);
          }
        },
        loop);
    loop.after(patienceMillis, () -> answer.completeExceptionally(stillReading()));
    loop.after(
        MISSED_CALLS * patienceMillis,
        () -> {
          if (check.calls == call) {
            byIdentity.remove(identity, check);
            check.entry.cancel(false);
          }
        });
    return answer;
  }

  private static WinnowException stillReading() {
    return new WinnowException(
        SqlState.UNAVAILABLE,
        "other nodes are still reading their copies of the rows of the member at this address");
  }
}

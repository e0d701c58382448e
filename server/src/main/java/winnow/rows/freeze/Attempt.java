package winnow.rows.freeze;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;

/**
 * One try at taking a built segment to its holders and into the ledger.
 *
 * @param index of the state that {@code extent} comes from
 * @param onUnable hears, on any thread, of each holder that did not take it
 */
record Attempt(
    Host host, Ledger ledger, long index, Extent extent, Built segment, IntConsumer onUnable) {
  private static final long TIMEOUT_MILLIS = 15_000;

  CompletableFuture<Long> run(List<Integer> holders) {
    int self = ledger.self();
    List<Integer> others = holders.stream().filter(holder -> holder != self).toList();
    // The next holder round the set, so that checking is spread as evenly as building. The writer
    // comes last, since its feed may need all its time.
    int checker =
        others.stream()
            .filter(extent.holders()::contains)
            .min(
                Comparator.<Integer, Boolean>comparing(holder -> holder == extent.writer())
                    .thenComparing(holder -> holder < self))
            .orElse(self);
    CompletableFuture<Boolean> checked = CompletableFuture.completedFuture(false);
    for (int holder : others) {
      checked = checked.thenCombine(ask(holder, holder == checker), Boolean::logicalOr);
    }
    return checked
        .thenCompose(done -> done ? CompletableFuture.completedFuture(true) : ask(self, true))
        .thenCompose(done -> propose(done, holders));
  }

  private CompletableFuture<Boolean> ask(int holder, boolean check) {
    return host.network()
        .call(holder, new Adopt(segment, index, check), host.patience().millis(TIMEOUT_MILLIS))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                onUnable.accept(holder);
              }
            });
  }

  private CompletableFuture<Long> propose(boolean checked, List<Integer> holders) {
    if (!checked) {
      throw new WinnowException(SqlState.WRONG_STATE, "no holder could check it against a log");
    }
    long losers = ExtentCommand.Freeze.checksumOf(extent.losers());
    var freeze =
        new ExtentCommand.Freeze(
            extent.id(), holders, extent.rows(), losers, segment.file().checksum());
    return ledger.propose(new ExtentCommand.FreezeWithTimes(freeze, segment.times()));
  }
}

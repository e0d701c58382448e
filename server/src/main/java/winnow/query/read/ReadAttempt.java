package winnow.query.read;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.cluster.overlay.Routes;
import winnow.query.read.ReadPlacement.Need;

/** A read's request to one holder. Whatever is in {@code needs} is asked of nobody else. */
final class ReadAttempt {
  private static final int FEW_COLUMNS = 4;

  final int node;
  final int turn;
  List<Need> needs;

  /** The holders that the node is to ask in turn, if it acts as a relay. */
  List<ReadAttempt> relayed = List.of();

  /** Those who may be doing the work, by {@link Offers}. */
  List<Integer> takers;

  /** Those who may have been asked to pass it on. */
  List<Integer> hops = List.of();

  long sentMillis;
  int expectedBytes;
  Loop.@Nullable Timer timer;

  ReadAttempt(int node, int turn, List<Need> needs) {
    this.node = node;
    this.turn = turn;
    this.needs = needs;
    this.takers = List.of(node);
  }

  /**
   * A relay serves its own column of the grid, so every link that a read needs is open.
   *
   * @param twoLevels whether pages are so large that one of every few relays should merge those of
   *     the others, all of which are in its row
   */
  static List<ReadAttempt> throughRelays(
      Collection<ReadAttempt> attempts, ReadService.Shared shared, boolean twoLevels) {
    Routes routes = shared.routes();
    Map<Integer, List<ReadAttempt>> columns = new TreeMap<>();
    for (ReadAttempt each : attempts) {
      columns.computeIfAbsent(routes.columnOf(each.node), _ -> new ArrayList<>()).add(each);
    }
    int together =
        twoLevels && columns.size() > FEW_COLUMNS ? (int) Math.round(Math.sqrt(columns.size())) : 1;
    return Lists.partition(List.copyOf(columns.values()), together).stream()
        .map(some -> some.stream().flatMap(List::stream).toList())
        .flatMap(shares -> through(shared.relayTo(shares.getLast().node), 0, shares).stream())
        .toList();
  }

  /**
   * A relay knows a straggler only by comparing it with others, so a lone holder is asked straight.
   */
  static List<ReadAttempt> through(int relay, int turn, List<ReadAttempt> shares) {
    if (shares.size() < 2) {
      return shares;
    }
    ReadAttempt all =
        new ReadAttempt(relay, turn, shares.stream().flatMap(each -> each.needs.stream()).toList());
    all.relayed = shares;
    return List.of(all);
  }

  /** The requests that reach holders: this one, or those that it has relayed. */
  List<ReadAttempt> toHolders() {
    return relayed.isEmpty() ? List.of(this) : relayed;
  }

  List<ReadPiece> missingIn(Tiling tiling) {
    return needs.stream()
        .map(need -> tiling.missingOf(need.extent))
        .filter(piece -> !piece.isEmpty())
        .toList();
  }

  /** Sends the request, for the rows that are still missing if it goes through a relay. */
  CompletableFuture<Page> send(ReadService.Shared shared, ScanRequest request, Tiling tiling) {
    hops = shared.routes().hopsTo(node);
    sentMillis = shared.host().nowMillis();
    if (relayed.isEmpty()) {
      return Offers.ask(shared.host(), takers(shared), request);
    }
    List<Relay.Share> shares =
        relayed.stream()
            .map(each -> new Relay.Share(each.takers(shared), each.missingIn(tiling)))
            .toList();
    return shared
        .network()
        .call(
            node,
            new Relay.Ask(request.of(List.of()), shares),
            shared.host().patience().millis(ScanCoordinator.CALL_TIMEOUT_MILLIS));
  }

  /** The node and, on the overlay, some others that hold all of its rows. */
  private List<Integer> takers(ReadService.Shared shared) {
    // Under strain all holders are busy, and refusals would only add work.
    if (takers.size() == 1
        && !needs.isEmpty()
        && !shared.routes().isDirect()
        && shared.host().patience().strainMillis() == 0) {
      List<Integer> holders = needs.getFirst().holders;
      Stream<Integer> others =
          Homes.startingAt(holders.indexOf(node), holders).stream()
              .filter(other -> other != node && shared.routes().seemsPrompt(other))
              .filter(other -> needs.stream().allMatch(need -> need.isReadableOn(other)));
      takers = Stream.concat(Stream.of(node), others.limit(Offers.MAX_REFUSALS)).toList();
    }
    return takers;
  }
}

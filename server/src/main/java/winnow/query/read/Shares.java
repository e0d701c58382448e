package winnow.query.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import winnow.base.host.Network;
import winnow.cluster.ledger.Ledger;

/** Divides a read among holders, so that each can coordinate the reading of its own share. */
public final class Shares {
  private Shares() {}

  /** Every part is in exactly one share, by node. */
  public static Map<Integer, ReadPlan> of(ReadPlan plan, Ledger ledger, Network network) {
    Map<Long, ReadPiece> pieces =
        plan.parts().stream()
            .map(ReadPlan.Part::piece)
            .collect(Collectors.toMap(ReadPiece::extent, piece -> piece));
    Map<Integer, ReadPlan> shares = new LinkedHashMap<>();
    ReadPlacement.place(
            plan.parts().stream().map(ReadPlacement.Need::new).toList(),
            0,
            ledger,
            network,
            _ -> false)
        .forEach(
            (holder, needs) -> {
              List<ReadPlan.Part> parts =
                  needs.stream()
                      .map(
                          need ->
                              new ReadPlan.Part(
                                  Objects.requireNonNull(pieces.get(need.extent)), List.of(holder)))
                      .toList();
              shares.put(holder, plan.with(parts));
            });
    return shares;
  }
}

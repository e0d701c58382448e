package winnow.door.sink;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.catalog.Catalog;

/** Runs a writer on this node for each sink that the node is chosen for. */
public final class SinkWriters {
  private static final long LOOK_MILLIS = 200;

  private record Turn(long sink, int turn) {}

  private final SinkNode node;
  private final SinkOutlet.Opener opener;
  private final Map<Turn, SinkWriter> running = new HashMap<>();

  private SinkWriters(SinkNode node, SinkOutlet.Opener opener) {
    this.node = node;
    this.opener = opener;
  }

  public static void start(SinkNode node, SinkOutlet.Opener opener) {
    node.host().loop("sinks").every(LOOK_MILLIS, new SinkWriters(node, opener)::look);
  }

  /** The node that is to run a sink. Nodes that differ about it only cost time. */
  public static OptionalInt chosen(LedgerState state, StoredSink sink) {
    List<Integer> nodes =
        sink.enabled() && sink.stoppedBy(state).isEmpty()
            ? Rendezvous.nodes(state.cluster(), sink.name())
            : List.of();
    return nodes.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(nodes.get(Math.floorMod(sink.turn(), nodes.size())));
  }

  /** What an operator has to know. A sink is named only along with its table. */
  public static List<String> alarms(LedgerState state, Catalog shown) {
    return state.sinks().values().stream()
        .flatMap(
            sink -> {
              String name =
                  shown.table(sink.settings().table()) == null ? "a sink" : "sink " + sink.name();
              Optional<String> what =
                  sink.stoppedBy(state)
                      .map(_ -> " has stopped")
                      .or(
                          () ->
                              Optional.ofNullable(sink.failure())
                                  .filter(
                                      failure -> failure.gravity() == StoredSink.Gravity.LASTING)
                                  .map(_ -> " keeps failing"));
              return what.map(text -> name + text + ", and sys.sinks says why").stream();
            })
        .toList();
  }

  private void look() {
    LedgerState state = node.ledger().state();
    Map<Turn, StoredSink> wanted = new HashMap<>();
    for (StoredSink sink : state.sinks().values()) {
      if (chosen(state, sink).equals(OptionalInt.of(node.ledger().self()))) {
        wanted.put(new Turn(sink.id(), sink.turn()), sink);
      }
    }
    running.forEach(
        (turn, writer) -> {
          if (!wanted.containsKey(turn)) {
            writer.stop();
          }
        });
    running.values().removeIf(SinkWriter::hasEnded);
    wanted.forEach(
        (turn, sink) ->
            running.computeIfAbsent(turn, _ -> new SinkWriter(node, sink, opener).start()));
  }
}

package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The sequence, and how far it is judged.
 *
 * @param numbered the number that the next row gets
 * @param watermark every row numbered below it has its verdict
 * @param excluded losers below the watermark, over all tables ever created
 * @param uncovered the rounds from the watermark on, oldest first
 * @param doubted by table id, the first sequence number whose committed verdict was outvoted; reads
 *     of that table above it are refused
 * @param tail the rows from the last round to {@code numbered}, which will be the next round
 * @param backlog rows that are committed and not yet numbered, by {@link
 *     OrderCommand.AtomicWrite#id}
 */
public record Order(
    long numbered,
    long watermark,
    long excluded,
    long nextRound,
    List<Round> uncovered,
    TreePMap<Long, Long> doubted,
    List<Round.Slice> tail,
    TreePMap<Long, Remainder> backlog) {
  static final Order EMPTY = new Order(0, 0, 0, 0, List.of(), TreePMap.empty());

  private static final long TAIL_ROUND = -1;

  /** Every release's snapshots have this form. A tail rides as a last round with no number. */
  record Stored(
      long numbered,
      long watermark,
      long excluded,
      long nextRound,
      List<Round> rounds,
      TreePMap<Long, Long> doubted,
      TreePMap<Long, Remainder> backlog) {}

  /** An order without a tail or a backlog. */
  public Order(
      long numbered,
      long watermark,
      long excluded,
      long nextRound,
      List<Round> uncovered,
      TreePMap<Long, Long> doubted) {
    this(numbered, watermark, excluded, nextRound, uncovered, doubted, List.of(), TreePMap.empty());
  }

  static Order fromWire(Stored stored) {
    List<Round> rounds = stored.rounds;
    boolean hasTail = !rounds.isEmpty() && rounds.getLast().number() == TAIL_ROUND;
    return new Order(
        stored.numbered,
        stored.watermark,
        stored.excluded,
        stored.nextRound,
        hasTail ? List.copyOf(rounds.subList(0, rounds.size() - 1)) : rounds,
        stored.doubted,
        hasTail ? rounds.getLast().slices() : List.of(),
        stored.backlog);
  }

  Stored toWire() {
    List<Round> rounds = tail.isEmpty() ? uncovered : withTailAs(TAIL_ROUND, KeyMap.NONE);
    return new Stored(numbered, watermark, excluded, nextRound, rounds, doubted, backlog);
  }

  /** The round that the watermark waits for, or would wait for next. */
  public long firstUncoveredRound() {
    return nextRound - uncovered.size();
  }

  /** Where the rounds end, and the tail begins. */
  public long sealed() {
    return tail.isEmpty() ? numbered : tail.getFirst().firstSeq();
  }

  Order withTail(List<Round.Slice> longer, long endSeq) {
    return new Order(endSeq, watermark, excluded, nextRound, uncovered, doubted, longer, backlog);
  }

  /** With what is left of a large transaction, or without it if nothing is. */
  Order with(long id, @Nullable Remainder left) {
    var changed = left == null || left.isEmpty() ? backlog.minus(id) : backlog.plus(id, left);
    return new Order(numbered, watermark, excluded, nextRound, uncovered, doubted, tail, changed);
  }

  /** Makes a round of the tail, if there is one. */
  Order seal(KeyMap keyMap) {
    return tail.isEmpty()
        ? this
        : new Order(
            numbered,
            watermark,
            excluded,
            nextRound + 1,
            withTailAs(nextRound, keyMap),
            doubted,
            List.of(),
            backlog);
  }

  Order coverFirst(int losers) {
    List<Round> rest = List.copyOf(uncovered.subList(1, uncovered.size()));
    long endSeq = uncovered.getFirst().endSeq();
    return new Order(numbered, endSeq, excluded + losers, nextRound, rest, doubted, tail, backlog);
  }

  Order doubt(long table, long seq) {
    long earliest = Math.min(seq, doubted.getOrDefault(table, seq));
    return new Order(
        numbered,
        watermark,
        excluded,
        nextRound,
        uncovered,
        doubted.plus(table, earliest),
        tail,
        backlog);
  }

  private List<Round> withTailAs(long number, KeyMap keyMap) {
    List<Round> rounds = new ArrayList<>(uncovered);
    rounds.add(new Round(number, sealed(), numbered, List.copyOf(tail), keyMap));
    return List.copyOf(rounds);
  }
}

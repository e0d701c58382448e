package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.query.schedule.Priority;

/** The giver's side of a {@link RunCopy}. */
final class RunGiving {
  private static final long ANSWER_BYTES = 1 << 20;

  /** A run is large if it has this fraction of a long step's rows as groups. */
  private static final int LARGE_RUNS_PER_RUN = 256;

  private RunGiving() {}

  /**
   * The runs that the taker lacks, from the oldest on. A large one of which it has the parts is
   * only named, and not even that unless it is durable, since it will soon be merged again.
   */
  static CompletableFuture<GroupMessages.Copied> answer(
      Keeper keeper, KeptSlice slice, GroupMessages.Copy asked) {
    boolean isSound = slice.error() == null;
    RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE);
    List<GroupRun> sent = new ArrayList<>();
    List<GroupRun.Span> named = new ArrayList<>();
    for (GroupRun run : lacked(all, asked)) {
      if (asked.only() != null
          || run.groups() <= keeper.runRows() / LARGE_RUNS_PER_RUN
          || !hasParts(asked.had(), run.span())) {
        sent.add(run);
      } else if (run.isDurable()) {
        named.add(run.span());
      }
    }
    return keeper
        .work()
        .submit(
            KeeperWork.Sort.COPY,
            slice.bindings(Priority.NORMAL),
            slice,
            _ -> {
              List<GroupMessages.Piece> pieces = piecesOf(sent, asked);
              boolean isCutShort =
                  !sent.isEmpty()
                      && (pieces.getLast().to() < GroupPositions.END
                          || pieces.size() < sent.size());
              return new GroupMessages.Copied(
                  keeper.ledger().state().index(), pieces, named, isCutShort, isSound);
            })
        .whenComplete((_, _) -> all.close());
  }

  private static List<GroupRun> lacked(RunStack.Pinned all, GroupMessages.Copy asked) {
    List<GroupMessages.Had> had = asked.had();
    if (asked.only() != null) {
      return all.runs().stream().filter(run -> isSame(asked.only(), run.span())).toList();
    }
    boolean isAhead =
        had.isEmpty()
            || (all.watermark() >= had.getLast().to()
                && (all.runs().getFirst().span().from() >= had.getFirst().from()
                    || all.watermark() > had.getLast().to()));
    return all.runs().stream()
        .filter(run -> isAhead && had.stream().noneMatch(own -> isAsGood(own, run)))
        .toList();
  }

  private static boolean isAsGood(GroupMessages.Had own, GroupRun run) {
    return own.from() == run.span().from()
        && own.to() == run.span().to()
        && (own.durable() || !run.isDurable());
  }

  private static boolean hasParts(List<GroupMessages.Had> had, GroupRun.Span whole) {
    return had.stream().anyMatch(own -> own.from() == whole.from())
        && had.stream().anyMatch(own -> own.to() == whole.to());
  }

  private static boolean isSame(GroupRun.@Nullable Span one, GroupRun.Span other) {
    return one != null && one.from() == other.from() && one.to() == other.to();
  }

  private static List<GroupMessages.Piece> piecesOf(List<GroupRun> runs, GroupMessages.Copy asked) {
    List<GroupMessages.Piece> pieces = new ArrayList<>();
    long bytes = 0;
    for (GroupRun run : runs) {
      long from = pieces.isEmpty() && isSame(asked.begun(), run.span()) ? asked.position() : 0;
      GroupMessages.Piece piece = pieceOf(run, from, ANSWER_BYTES - bytes);
      pieces.add(piece);
      bytes += piece.blocks().stream().mapToLong(block -> block.length).sum();
      if (piece.to() < GroupPositions.END || bytes >= ANSWER_BYTES) {
        break;
      }
    }
    return pieces;
  }

  /** About so many bytes of a run, from a position on. */
  static GroupMessages.Piece pieceOf(GroupRun run, long from, long bytes) {
    long to = run.endAfter(from, bytes);
    return new GroupMessages.Piece(
        run.span(), run.isDurable(), from, to, run.sealedBlocks(from, to));
  }
}

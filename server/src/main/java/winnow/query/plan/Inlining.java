package winnow.query.plan;

/**
 * Bounds an expression that has had computed columns written into it. Along a chain of projections
 * it could otherwise double at each, or get deeper than any stack.
 */
public final class Inlining {
  private static final int MAX_GROWTH = 200;
  private static final int MAX_DEPTH = 400;

  private Inlining() {}

  /** Whether a column with this value is better computed once than written into its readers. */
  public static boolean isLarge(Expr value) {
    return size(value) > MAX_GROWTH;
  }

  /** Whether {@code written}, which came of {@code original}, may stand for it. */
  public static boolean isModest(Expr original, Expr written) {
    return roomAfter(written, size(original) + MAX_GROWTH, MAX_DEPTH) >= 0;
  }

  public static int size(Expr expr) {
    int size = 1;
    for (Expr operand : expr.operands()) {
      size += size(operand);
    }
    return size;
  }

  /** Negative, and found early, if it has more nodes or levels than these. */
  private static int roomAfter(Expr expr, int nodes, int levels) {
    int room = levels == 0 ? -1 : nodes - 1;
    for (Expr operand : expr.operands()) {
      if (room < 0) {
        break;
      }
      room = roomAfter(operand, room, levels - 1);
    }
    return room;
  }
}

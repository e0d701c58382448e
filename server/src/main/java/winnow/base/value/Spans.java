package winnow.base.value;

/** Where a value lies in an array of bytes, packed into one long. */
public final class Spans {
  /** It ends before it begins, so whatever refuses an empty value refuses it too. */
  public static final long NULL = of(1, 0);

  private Spans() {}

  public static long of(int from, int to) {
    return (long) to << Integer.SIZE | from;
  }

  public static int from(long span) {
    return (int) span;
  }

  public static int to(long span) {
    return (int) (span >>> Integer.SIZE);
  }
}

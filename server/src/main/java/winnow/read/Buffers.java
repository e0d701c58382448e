package winnow.read;

/**
 * The memory of all pages that a coordinator has asked for and not yet handed on. When it is used
 * up, reads stop fetching ahead and take small pages, one at a time. For the reads' loop.
 */
final class Buffers {
  static final int FIRST_PAGE_BYTES = 128 << 10;

  private static final int MAX_PAGE_BYTES = 16 << 20;
  private static final int MAX_ROW_PAGE_BYTES = 2 << 20;
  private static final int PAGES_IN_BUDGET = 8;

  private final long budgetBytes;
  private long usedBytes;

  Buffers(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  void reserve(long bytes) {
    usedBytes += bytes;
  }

  void release(long bytes) {
    usedBytes -= bytes;
  }

  boolean hasRoom() {
    return usedBytes < budgetBytes;
  }

  /**
   * Pages of rows start small, since many readers want only the first few. Pages of groups start
   * large, since each one repeats the common groups.
   */
  int pageBytes(int turn, boolean aggregates) {
    long wanted =
        aggregates
            ? MAX_PAGE_BYTES
            : Math.min(MAX_ROW_PAGE_BYTES, FIRST_PAGE_BYTES << (2 * Math.min(turn, 3)));
    return Math.clamp((budgetBytes - usedBytes) / PAGES_IN_BUDGET, FIRST_PAGE_BYTES, (int) wanted);
  }
}

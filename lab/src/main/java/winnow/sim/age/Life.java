package winnow.sim.age;

/**
 * What a cluster does for years. A few heavy writers fill extents with rows all day, on the first
 * tables and on one group after another. The rest write once a day, to every table.
 *
 * @param firstSeq the number of the first row
 * @param closes whether its tables close a day after one more, and keep rows for {@link #KEPT_DAYS}
 */
record Life(
    int nodes,
    int tables,
    int heavyWriters,
    int extentsEachDay,
    int volumeSegments,
    long firstSeq,
    boolean closes) {
  /** One that keeps all rows. */
  Life(
      int nodes,
      int tables,
      int heavyWriters,
      int extentsEachDay,
      int volumeSegments,
      long firstSeq) {
    this(nodes, tables, heavyWriters, extentsEachDay, volumeSegments, firstSeq, false);
  }

  /** 2^40 rows take a little under ten years. */
  static final Life FULL = new Life(600, 50, 20, 15, 1024, 0);

  static final int HEAVY_TABLES = 2;
  static final int KEPT_DAYS = 5;
  static final int EXTENT_ROWS = 1 << 20;
  static final int SLOW_ROWS_EACH_DAY = 1000;

  Life closing() {
    return new Life(nodes, tables, heavyWriters, extentsEachDay, volumeSegments, firstSeq, true);
  }

  /** Every node writes. */
  int writers() {
    return nodes;
  }

  int tableOf(int writer) {
    return writer % (writer < heavyWriters ? HEAVY_TABLES : tables);
  }
}

package winnow.base.host;

/**
 * The one budget of a node's heap. Whatever grows with input is kept within one of these shares. No
 * part borrows from another, so a feed never waits for memory that a query holds. What the shares
 * leave is for the ledger's state, its cached volumes and stamps, idle connections and the
 * collector.
 */
public enum HeapShare {
  /** The filters and newest entries of all key shards. */
  KEY_INDEX(21),
  /** Keys that wait to be judged. */
  KEY_INBOX(4),
  /** Rows and keys on their way in from other nodes. */
  INGEST_LINKS(4),
  /** Requests of queries and repair on their way in from other nodes. */
  BULK_LINKS(2),
  /** Encoded rows that are sent to holders and not yet numbered. */
  WRITES(4),
  /** Segments that are being built or checked. */
  FREEZING(5),
  /** Clients' rows and long statements, until they are stored or spooled. */
  CLIENT_ROWS(9),
  /** Messages of all Kafka subscriptions, unpacked. */
  KAFKA(3),
  /** Running queries: their plans, computed values, tables and sorted rows. */
  QUERIES(20),
  /** Pages of a coordinator's reads. */
  READ_PAGES(4),
  /** What clients leave on the node: prepared statements and portals. */
  STATEMENTS(3),
  /** Plans of recent queries, and what they showed of the data. */
  PLAN_CACHE(1),
  /** Aggregates of frozen segments. */
  AGGREGATE_CACHE(1.75),
  /** Projections' recent runs, the indexes of their files, and the bounds of their top groups. */
  KEPT_GROUPS(1.5),
  /** What the ledger's leader remembers of the aggregates that are asked for. */
  LEARNING(0.25),
  /** The footers and column indexes of segments that stay open between their uses. */
  OPEN_SEGMENTS(2),
  /** Summaries of unfrozen extents. */
  LOG_SUMMARIES(1),
  /** Recent ledger entries, for nodes that have fallen behind. */
  LEDGER_HISTORY(1);

  private final double percent;

  HeapShare(double percent) {
    this.percent = percent;
  }

  public long of(Host host) {
    return of(host.memoryBytes());
  }

  public long of(long heapBytes) {
    return (long) (heapBytes * percent / 100);
  }
}

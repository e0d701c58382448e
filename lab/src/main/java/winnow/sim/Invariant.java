package winnow.sim;

import java.util.function.Supplier;

/** What every simulation must keep true, by name. */
enum Invariant {
  /**
   * A read holds every row acknowledged below its watermark, and as many as the ledger numbered.
   */
  READ_IS_COMPLETE,
  /** No row, and no key, comes twice in a read of winners. */
  NO_DUPLICATE,
  /** A row is excluded exactly if an earlier row has its key. */
  LOWEST_NUMBER_WINS,
  /** A sequence number always stands for the same row, which some client sent. */
  ROWS_NEVER_CHANGE,
  /** A statement's rows are stored once, together and in order, or not at all. */
  STATEMENT_IS_ATOMIC,
  /** A statement that was refused as unavailable is never stored. */
  REFUSED_STORES_NOTHING,
  /** A read's watermark is at least that of any read that ended before it began. */
  WATERMARK_NEVER_FALLS,
  /** A look-up finds the winner that a scan finds. */
  LOOKUP_AGREES,

  /**
   * The latest rows at a watermark are the winners below it with the highest versions, less
   * cancels.
   */
  HIGHEST_VERSION_SHOWS,
  /** A floor only rises, to a past watermark, and holds from a number that its own entry gave. */
  FLOOR_TAKES_A_NUMBER,
  /** An answered read has exactly the rows from the floor that held at its watermark. */
  READS_START_AT_THEIR_FLOOR,
  /** No segment becomes a stub before the ledger has freed all its rows, or made them cold. */
  FILES_OUTLAST_THEIR_ROWS,
  /** Each acknowledged row leaves its key, number and verdict when it expires. */
  KEYS_OUTLAST_THEIR_ROWS,
  /** A bound never falls, and no later entry numbers a row below it. */
  CLOSED_STAYS_CLOSED,
  /** Once faults end, the keys of closed and expired days leave the ledger, disks and index. */
  SPENT_KEYS_GO,
  /** What a keeper answers at a watermark is what a scan gives there, and hides no error. */
  PROJECTION_EQUALS_SCAN,
  /** Once faults end, every keeper of a projection answers. */
  KEEPERS_RECOVER,
  /** Without readers and projections, a keeper holds no read, no memory and no file. */
  NOTHING_OUTLIVES_ITS_READ,
  /**
   * A recorded checkpoint has every row below its watermark with its number and verdict, and whole
   * unless it had expired. If the store has spoilt an object since, it may be refused instead.
   */
  CHECKPOINT_IS_WHOLE,
  /**
   * Where cold rows are read, the store has the whole segment of each stub whose rows have not
   * expired, unless it has spoilt that object itself.
   */
  COLD_ROWS_ARE_IN_THE_BUCKET,
  /** Once faults end, the bucket catches up, and no holder keeps cold rows. */
  BACKUP_RECOVERS,
  /**
   * After each commit, a sink's target has exactly the winners below the position that it stores. A
   * topic has them in order, and a snapshot has those below its own watermark.
   */
  SINK_WRITES_EACH_WINNER_ONCE,
  /** No file of an Iceberg table is written twice, but for its hint. */
  SNAPSHOTS_NEVER_CHANGE,
  /** No sink stops while its target loses nothing, and once faults end its readers get all rows. */
  SINKS_RECOVER,
  /** No committed verdict is ever outvoted. */
  NO_ALARM,
  /** Clients see only errors that say what to do. */
  ERRORS_ARE_CODED,
  /** Once faults end, writes succeed, everything is readable, and all copies are restored. */
  CLUSTER_RECOVERS;

  void check(boolean holds, Supplier<String> detail) {
    if (!holds) {
      throw new AssertionError(name() + ": " + detail.get());
    }
  }
}

package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Barriers;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.door.session.backend.Backend;
import winnow.door.session.backend.Outcomes;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.setting.Notice;
import winnow.door.session.setting.Variables;
import winnow.door.session.syntax.Statement;
import winnow.query.engine.QueryEngine;
import winnow.query.rewrite.KeptWinners;
import winnow.rows.ingest.RowWrite;

/** A session's current transaction: begun with BEGIN, or implicit up to the next sync. */
public final class Transaction {
  private static final long UNPINNED = -1;
  private static final int MAX_SAVEPOINTS = 10_000;

  private final WriteServices node;
  private final TransactionOwner session;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final KnownOutage outage;
  private final PipelinedWrites pipelined;
  private final LastTarget lastTarget;
  private Changes changes;
  private @Nullable PendingRows rows;
  private CopiedTables copied = CopiedTables.NONE;

  /** As of its first write. */
  private LateWrites.@Nullable Start basis;

  private TransactionStatus status = TransactionStatus.IDLE;
  private long watermark = UNPINNED;
  private long startMicros = UNPINNED;
  private long statementMicros = UNPINNED;
  private long acknowledged;
  private long number;

  /** The watermark holds only in states with the same {@link Barriers#rewoundAt}. */
  private long watermarkRewoundAt;

  private boolean caughtUp;
  private boolean queried;
  private boolean inStatement;
  private BooleanSupplier isLastStatement = () -> true;

  /** Says what of it has been committed ahead of its end, if anything has. */
  private @Nullable String committedPart;

  private record Savepoint(
      String name,
      Map<Long, Integer> rows,
      int changes,
      CopiedTables copied,
      Variables.Mark variables,
      long portals,
      long locks) {}

  public Transaction(WriteServices node, TransactionOwner session) {
    this.node = node;
    this.session = session;
    outage = new KnownOutage(node);
    pipelined = new PipelinedWrites(node, outage);
    lastTarget = new LastTarget(node);
    changes = new Changes(node);
  }

  public TransactionStatus status() {
    return status;
  }

  public Changes changes() {
    return changes;
  }

  public PendingRows rows() {
    if (rows == null) {
      rows = new PendingRows(node);
    }
    return rows;
  }

  /** The ids of the tables to which its finished statements have added rows. */
  public Set<Long> written() {
    return rows == null ? Set.of() : rows.written();
  }

  public void noteRead(Set<Long> tables, long readAt) {
    copied = copied.afterRead(tables, readAt);
  }

  /** For an INSERT that names no columns. See {@link NewSources#requireUnshifted}. */
  public void requireUnshifted(Table copy, QueryEngine.Prepared query) {
    if (session.variables().checksCopies()) {
      copied.added().requireUnshifted(copy, query, node.ledger().state().catalog());
    }
  }

  /** Notes that so many rows of a query, which read at this watermark, have gone into a table. */
  public void noteCopy(
      Table copy,
      QueryEngine.Prepared query,
      long count,
      long wholeFrom,
      long readAt,
      LedgerState readIn) {
    long firstSeq = query.tail() == null ? 0 : wholeFrom;
    var given =
        new CopiesForSinks.Rows(query.rowSources(), query.keptWinners(), count, firstSeq, readAt);
    copied =
        copied.with(
            copied.added().afterCopy(copy, query, wholeFrom, readAt, readIn),
            copied.forSinks().after(copy, given, node.ledger().state()));
  }

  /** Notes that a query has given a value for the key of one of a table's new rows. */
  public void noteKeyFrom(QueryEngine.Prepared query, Table table, long readAt) {
    var given = new CopiesForSinks.Rows(query.rowSources(), KeptWinners.NONE, 1, 0, readAt);
    copied =
        copied.with(copied.added(), copied.forSinks().after(table, given, node.ledger().state()));
  }

  /** Whether another connection has dropped a column that its reads or its earlier rows have. */
  public boolean hasLostColumn(long table, int position) {
    Table real = node.ledger().state().catalog().table(table);
    if (real == null || position >= real.fields().size() || isInUse(real, position)) {
      return false;
    }
    // The column that a widening adds has no name, and was never in use.
    Field dropped = real.fields().get(position);
    return (isPinned() && !dropped.name().isEmpty() && dropped.outlasts(watermark - 1))
        || (rows != null
            && rows.writtenTables().stream()
                .anyMatch(earlier -> earlier.id() == table && isInUse(earlier, position)));
  }

  /** Whether another table has had this one's name, and other columns, when it read that. */
  public boolean hasReadOtherColumns(Table table) {
    Catalog real = node.ledger().state().catalog();
    for (Map.Entry<Long, Long> read : copied.read().entrySet()) {
      if (read.getKey() != table.id()
          && read.getValue() < PastNames.namedSince(real, table.name())
          && real.objects().past().names().hasMeant(table.name(), read.getKey())) {
        Table earlier = real.table(read.getKey());
        if (earlier == null || Collections.indexOfSubList(names(table), names(earlier)) != 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<String> names(Table table) {
    return table.visible().fields().stream().map(Field::name).toList();
  }

  private static boolean isInUse(Table table, int position) {
    return position < table.fields().size() && !table.fields().get(position).isDropped();
  }

  public void noteStored() {
    copied = copied.afterStoring();
  }

  /** See {@link Changes#premisesOfRows}. */
  public List<Premise> premisesOfRows() {
    return rows == null ? List.of() : changes.premisesOfRows(rows.writtenTables());
  }

  /** One more than the last sequence number of this session's acknowledged rows. May wait. */
  public long acknowledged() {
    return Math.max(acknowledged, pipelined.settle());
  }

  /** Has later reads wait for the rows below this number, as they do for the session's own. */
  public void readAtLeast(long endSeq) {
    acknowledged = Math.max(acknowledged, endSeq);
  }

  /** A linearizable read, which also brings this node's own state up to date. */
  public LedgerState catchUp() {
    outage.refuseWhileItLasts();
    LedgerState state;
    try {
      state = node.lease().renew();
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.UNAVAILABLE)) {
        outage.noteRefusal();
      }
      throw failure;
    }
    Premise.require(session.premises(), state.catalog());
    caughtUp = true;
    return state;
  }

  public KnownOutage outage() {
    return outage;
  }

  /** Sees to it that this node knows the tables and roles as of the transaction's start. */
  public void catchUpOnce() {
    long reads = node.lease().lateWrites().readsBegun();
    // Behind unanswered writes the state is recent enough to try with, and the fence does the rest.
    if (!caughtUp && !node.lease().holds() && pipelined.isEmpty()) {
      catchUp();
    }
    if (basis == null) {
      basis = new LateWrites.Start(reads, node.ledger().state());
    }
    caughtUp = true;
  }

  /** Whether an earlier read has fixed the watermark. */
  public boolean isPinned() {
    return watermark != UNPINNED && (status != TransactionStatus.IDLE || inStatement);
  }

  /** At which its live reads resolve names. */
  public PastNames.Moment moment() {
    return isPinned() ? new PastNames.Moment(watermark, false) : PastNames.Moment.NOW;
  }

  /** Runs a statement that is made of several queries. They share the first one's watermark. */
  public long atOneWatermark(LongSupplier statement) {
    watermark = isPinned() ? watermark : UNPINNED;
    inStatement = true;
    try {
      return statement.getAsLong();
    } finally {
      inStatement = false;
    }
  }

  /** Forgets the watermark of a first read that has shown nothing. */
  public void unpin() {
    watermark = UNPINNED;
  }

  /** The watermark to read at in this state: after BEGIN, the first that was offered. */
  public long pin(LedgerState state, long current) {
    if (!isPinned()) {
      watermark = current;
      watermarkRewoundAt = state.barriers().rewoundAt();
    } else if (watermarkRewoundAt != state.barriers().rewoundAt()) {
      throw new WinnowException(
          Conflicts.CONFLICT,
          "a restore has given this transaction's watermark to other rows",
          "Begin the transaction again.");
    }
    return watermark;
  }

  /** The value of {@code now()}, which stays as it is until the transaction ends. */
  public long nowMicros() {
    if (startMicros == UNPINNED) {
      startMicros = statementMicros();
    }
    return startMicros;
  }

  /** The value of {@code statement_timestamp()}, which stays until {@link #beginStatement}. */
  public long statementMicros() {
    if (statementMicros == UNPINNED) {
      statementMicros = node.host().wallMillis() * 1000;
    }
    return statementMicros;
  }

  public void beginStatement() {
    statementMicros = UNPINNED;
  }

  /** Refuses anything but the way out of a failed transaction. */
  public void admit(Statement statement) {
    if (!(statement instanceof Statement.End
        || statement instanceof Statement.RollbackTo
        || statement instanceof Statement.Empty)) {
      requireSound();
    }
  }

  /** Admits a statement that is about to run. */
  public void start(Statement statement) {
    admit(statement);
    if (statement instanceof Statement.Insert || statement instanceof Statement.CopyIn) {
      requireRoomForMore();
    }
    queried |=
        switch (statement) {
          case Statement.Control _,
              Statement.Assign _,
              Statement.Show _,
              Statement.Lock _,
              Statement.Fetch _,
              Statement.Empty _ ->
              false;
          default -> true;
        };
  }

  /** What its commit would refuse is refused early, which spares the client sending the rest. */
  private void requireRoomForMore() {
    if (rows != null
        && !rows.size().showsAtOnce(node.host(), true)
        && session.variables().atomic()) {
      rows.size(id -> !Commit.isStaged(node, id) && !changes.drops(id))
          .requireShowsAtOnce(node.host());
    }
  }

  /** As {@link Variables#set}. As in PostgreSQL, it can become writable only at its start. */
  public void set(String name, @Nullable String value, boolean local) {
    Variables variables = session.variables();
    Variables.Mark before = variables.mark();
    boolean wasReadOnly = variables.readOnly();
    variables.set(name, value, local);
    if (wasReadOnly && !variables.readOnly() && (queried || !savepoints.isEmpty())) {
      variables.restore(before);
      throw new WinnowException(
          new SqlState("25001"),
          "transaction read-write mode must be set before any query or savepoint");
    }
  }

  public void requireSound() {
    if (status == TransactionStatus.FAILED) {
      throw new WinnowException(
          new SqlState("25P02"),
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  public String control(Statement.Control statement) {
    return switch (statement) {
      case Statement.Begin begin -> {
        begin(begin.readOnly());
        yield begin.tag();
      }
      case Statement.End end -> end(end);
      case Statement.Savepoint savepoint -> {
        save(savepoint.name());
        yield "SAVEPOINT";
      }
      case Statement.Release release -> {
        savepoints.subList(find(release.name()), savepoints.size()).clear();
        yield "RELEASE";
      }
      case Statement.RollbackTo back -> {
        restore(find(back.name()));
        yield "ROLLBACK";
      }
    };
  }

  /** Commits an implicit transaction. */
  public void sync() {
    if (status == TransactionStatus.IDLE) {
      commit();
    }
  }

  /** As {@link #sync}, but if it only adds rows to one table, it returns what to wait for. */
  public @Nullable CompletableFuture<Long> syncLater() {
    boolean onlyRows =
        status == TransactionStatus.IDLE
            && written().size() == 1
            && !changes.isUsed()
            && committedPart == null
            // A lock is kept until the rows that were written under it are acknowledged.
            && session.premises().isEmpty()
            && startMicros == UNPINNED
            && !session.variables().haveChanged();
    long id = onlyRows ? written().iterator().next() : 0;
    List<PendingRows.Chunk> chunks = onlyRows ? rows().chunks().get(id) : null;
    if (chunks == null || RowCommit.bytes(chunks) > RowCommit.SMALL_BYTES) {
      sync();
      return null;
    }
    try {
      Table table = node.ledger().state().catalog().table(id);
      if (table == null) {
        throw Conflicts.droppedMeanwhile();
      }
      RowWrite.Permit permit = permit();
      long timeoutMillis =
          LongStream.of(session.variables().timeoutMillis(), Backend.currentLimitMillis())
              .filter(limit -> limit > 0)
              .min()
              .orElse(0);
      return pipelined.start(
          id,
          chunks,
          timeoutMillis,
          (whole, listener) ->
              new RowCommit(node, session.id(), rows, permit, listener)
                  .start(table, chunks, whole));
    } finally {
      finish(true);
    }
  }

  /** Notes that a statement has taken effect at once, whatever becomes of the others. */
  public void noteCommitted(String statement) {
    committedPart = statement + " was already committed";
  }

  /** The error to report. Call it before {@link #fail}. */
  public WinnowException explain(WinnowException failure) {
    WinnowException error = lastTarget.explain(failure);
    return committedPart == null ? error : Outcomes.afterPart(committedPart, error);
  }

  public LastTarget lastTarget() {
    return lastTarget;
  }

  /** Tells it from the session's other transactions. */
  public long number() {
    return number;
  }

  public void fail() {
    if (status == TransactionStatus.IDLE) {
      rollBack();
    } else {
      status = TransactionStatus.FAILED;
      if (savepoints.isEmpty()) {
        discard();
      }
      long undone = savepoints.isEmpty() ? 0 : savepoints.getLast().locks();
      node.backends().locks().releaseSince(session.id(), undone);
    }
  }

  /** Whether it is an implicit one that has written rows. */
  public boolean hasImplicitRows() {
    return status == TransactionStatus.IDLE && !written().isEmpty();
  }

  /** The door's test of whether the running statement ends its query string or pipeline. */
  public void findLastStatementBy(BooleanSupplier test) {
    isLastStatement = test;
  }

  /**
   * Stores what an implicit transaction has written so far. That is refused unless it is all that
   * the transaction writes, since a later failure could not undo it.
   *
   * @param writes whether the reading statement stores rows itself
   */
  public void storeForRead(boolean writes) {
    if (session.variables().atomic() && (writes || !isLastStatement.getAsBoolean())) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "only the last statement of a query string or pipeline can read the rows of those before it,"
              + " and only if it stores none",
          "Put COMMIT before this statement, or send it separately."
              + " With SET winnow.atomic = off, such a read commits what came before it.");
    }
    store();
    committedPart = "the statements before the last read were already committed";
    session.cancellation().repeat();
  }

  /** For RETURNING, which must commit to learn its rows' verdicts. Nothing may be left to undo. */
  public void requireLastOutsideBlock() {
    if (status != TransactionStatus.IDLE || !isLastStatement.getAsBoolean()) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "INSERT ... RETURNING is supported only outside a transaction block, and as the last"
              + " statement of a query string or pipeline",
          "It returns the rows that won, which is known only after they are committed.");
    }
  }

  /** Where a table's rows went. They have consecutive sequence numbers, in their order. */
  public record Stored(long table, long endSeq) {}

  /** Stores an implicit transaction whose last statement has added rows to this table. */
  public Stored storeToReturn(long table) {
    if (RowsSize.of(rows().chunks().values()).isLarge()) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "a large transaction cannot have RETURNING",
          "Send fewer rows at a time, or leave RETURNING out.");
    }
    Changes made = changes;
    Map<Long, Long> endSeqs = new ConcurrentHashMap<>();
    store(endSeqs::put);
    committedPart = "the rows were already committed";
    session.cancellation().repeat();
    long id = made.realId(table);
    Long endSeq = endSeqs.get(id);
    if (endSeq == null) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "this node fell behind, and cannot tell which of them won",
          "Look them up by their keys.");
    }
    return new Stored(id, endSeq);
  }

  public void requireBlock(String what) {
    if (status == TransactionStatus.IDLE) {
      throw new WinnowException(
          new SqlState("25P01"), what + " can only be used in transaction blocks");
    }
  }

  public void refuseBlock(String what) {
    if (status != TransactionStatus.IDLE) {
      throw new WinnowException(
          new SqlState("25001"), what + " cannot run inside a transaction block");
    }
  }

  public void finish(boolean committed) {
    discard();
    savepoints.clear();
    copied = CopiedTables.NONE;
    caughtUp = false;
    queried = false;
    basis = null;
    lastTarget.forget();
    number++;
    status = TransactionStatus.IDLE;
    watermark = UNPINNED;
    startMicros = UNPINNED;
    statementMicros = UNPINNED;
    node.backends().locks().releaseSince(session.id(), 0);
    session.variables().endTransaction(committed);
    session.portals().endTransaction(committed);
  }

  private void begin(@Nullable Boolean readOnly) {
    if (status == TransactionStatus.IDLE) {
      startMicros = nowMicros();
      watermark = UNPINNED;
      status = TransactionStatus.IN_TRANSACTION;
    } else {
      session.notify(Notice.warning("25001", "there is already a transaction in progress"));
    }
    if (readOnly != null) {
      set("transaction_read_only", readOnly.toString(), true);
    }
  }

  private String end(Statement.End end) {
    if (status == TransactionStatus.IDLE) {
      session.notify(Notice.warning("25P01", "there is no transaction in progress"));
    }
    boolean readOnly = session.variables().readOnly();
    boolean commits = end.commit() && status != TransactionStatus.FAILED;
    if (commits) {
      commit();
    } else {
      rollBack();
    }
    if (end.chain()) {
      begin(readOnly);
    }
    return commits ? "COMMIT" : "ROLLBACK";
  }

  private void rollBack() {
    String part = committedPart;
    committedPart = null;
    finish(false);
    if (part != null) {
      session.notify(Notice.warning("01000", part));
    }
  }

  /** If it fails, {@link #committedPart} stays for {@link #explain} and {@link #fail}. */
  private void commit() {
    boolean committed = false;
    try {
      store();
      committed = true;
      committedPart = null;
    } finally {
      finish(committed);
    }
  }

  private void store() {
    store(RowWrite.Listener.NONE);
  }

  private void store(RowWrite.Listener listener) {
    if (rows == null && changes.size() == 0) {
      return;
    }
    try {
      pipelined.awaitTurn();
      if (!copied.added().changes().isEmpty() && session.variables().checksCopies()) {
        Swaps.checkRefills(node.ledger().state(), copied.added().over(List.of()));
      }
      if (changes.size() > 0) {
        changes.relyOn(premisesOfRows());
        changes.relyOn(session.premises());
        changes.relyOn(copied, session.variables().checksCopies());
      } else {
        NewSources.store(node.ledger(), copied.added()::lowered);
      }
      storeBy(new RowCommit(node, session.id(), rows, permit(), listener));
      raiseLinks();
    } finally {
      discard();
    }
  }

  /** The rows are stored whatever becomes of this. A link that stays behind only refuses a swap. */
  private void raiseLinks() {
    try {
      NewSources.store(node.ledger(), copied.added()::raised);
    } catch (WinnowException failure) {
      session.notify(
          Notice.warning(
              "01000",
              "the rows are stored, but do not count towards a swap: " + failure.getMessage()));
    }
  }

  private void storeBy(RowCommit writer) {
    try {
      Commit commit = new Commit(node, changes, rows, writer, session.variables().atomic());
      LongSupplier run = () -> commit.run(status != TransactionStatus.IDLE);
      readAtLeast(copied.forSinks().around(node, changes, session.variables().checksCopies(), run));
      // An implicit transaction may store again, and a copy must count once.
      copied = copied.with(copied.added(), CopiesForSinks.NONE);
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        node.backends().locks().noteUnanswered(session.id(), writer.unanswered());
        pipelined.noteGivenUp(writer.unanswered());
      }
      throw failure;
    }
  }

  private RowWrite.Permit permit() {
    if (rows == null) {
      return RowWrite.Permit.ALWAYS;
    }
    List<Table> tables = changes.size() > 0 ? asTheyAre(rows.written()) : rows.writtenTables();
    Consumer<Catalog> rights = session.writeCheck(rows.writtenTables());
    List<Premise> premises = session.premises();
    LateWrites.Start start = basis;
    return new RowWrite.Permit(
        session.user(),
        premises.isEmpty() && start != null ? start.state().catalog() : null,
        catalog -> {
          Premise.require(premises, catalog);
          tables.forEach(table -> CatalogCommit.requireUnchanged(catalog, table));
          rights.accept(catalog);
          if (start != null) {
            tables.forEach(table -> node.lease().lateWrites().require(start, table, catalog));
          }
        });
  }

  /** Without the transaction's changes, whose premises vouch for the tables until now. */
  private List<Table> asTheyAre(Set<Long> tables) {
    Catalog catalog = node.ledger().state().catalog().published();
    return tables.stream()
        .filter(id -> !changes.drops(id))
        .map(catalog::table)
        .filter(Objects::nonNull)
        .toList();
  }

  private void discard() {
    if (changes.isUsed()) {
      changes.close();
      changes = new Changes(node);
    }
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  private void save(String name) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINTS) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "at most " + MAX_SAVEPOINTS + " savepoints may be open");
    }
    savepoints.add(
        new Savepoint(
            name,
            rows == null ? Map.of() : rows.mark(),
            changes.size(),
            copied,
            session.variables().mark(),
            session.portals().mark(),
            node.backends().locks().mark()));
  }

  private int find(String name) {
    requireBlock("a savepoint");
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(name)) {
        return i;
      }
    }
    throw new WinnowException(new SqlState("3B001"), "savepoint \"" + name + "\" does not exist");
  }

  private void restore(int index) {
    Savepoint savepoint = savepoints.get(index);
    savepoints.subList(index + 1, savepoints.size()).clear();
    if (rows != null) {
      rows.dropSince(savepoint.rows());
    }
    changes.dropSince(savepoint.changes());
    copied = copied.rolledBackTo(savepoint.copied());
    session.variables().restore(savepoint.variables());
    session.portals().closeSince(savepoint.portals());
    node.backends().locks().releaseSince(session.id(), savepoint.locks());
    status = TransactionStatus.IN_TRANSACTION;
  }
}

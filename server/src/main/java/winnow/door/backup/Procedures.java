package winnow.door.backup;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.ClosingCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.RestorationCommand;
import winnow.cluster.ledger.RowHold;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.RenumberedRows;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.door.copy.ByteSource;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.SourceStream;
import winnow.door.copy.Target;
import winnow.door.session.Prepared;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.SessionQuery;
import winnow.door.session.Sessions;
import winnow.door.session.backend.Outcomes;
import winnow.door.session.role.Privilege;
import winnow.door.session.syntax.Statement;
import winnow.query.engine.QueryEngine;
import winnow.verdict.shard.IndexProgress;

/**
 * The procedures of the schema sys: the nodes' side of {@code winnow backup} and {@code winnow
 * restore}. Each may be called through any node, and again after a failure.
 */
public final class Procedures {
  private static final String STEP = "this step of the restore";
  private static final long FREEZE_MILLIS = 20_000;
  private static final int UNFROZEN_PER_NODE = 4;
  private static final int MAX_SEALED_BYTES = 64 << 20;

  private final Sessions node;
  private final Session session;
  private final Statement call;
  private final List<String> arguments;
  private final BackupReads reads;

  public Procedures(Sessions node, Session session, Statement call, List<String> arguments) {
    this.node = node;
    this.session = session;
    this.call = call;
    this.arguments = arguments;
    reads = new BackupReads(node, session);
  }

  public Prepared prepare(String name) {
    return switch (name + "/" + arguments.size()) {
      case "require_reader/0" -> bytes(() -> new byte[0]);
      case "backup_begin/0" -> bytes(() -> CountedCut.FORMAT.seal(cut(_ -> true)));
      // For a look at the catalog or the history, which need not wait for any load.
      case "backup_begin/1" -> bytes(() -> CountedCut.FORMAT.seal(cut(_ -> false)));
      case "backup_hold/1" -> row(Type.INT8, () -> hold(number(0)));
      case "export_begin/1" -> row(Type.INT8, () -> exportWatermark(text(0)));
      case "export_batches/1" -> plain(() -> exportBatches(text(0)));
      case "backup_counts/5" ->
          rows(
              BackupReads.COUNTS,
              () -> reads.counts(number(0), text(1), number(2), number(3), number(4)));
      case "backup_stamps/2" -> bytes(() -> stamps(number(0), number(1)));
      case "backup_part/5", "backup_keys/5" ->
          plain(
              () ->
                  reads.part(
                      number(0),
                      number(1),
                      number(2),
                      number(3),
                      number(4),
                      name.equals("backup_keys")));
      case "backup_finish/5" ->
          row(Type.TEXT, () -> noteBackup(text(0), number(1), text(2), text(3), number(4) == 1));
      case "restore_running/0" -> row(Type.TEXT, () -> cutName(Restoration::running));
      case "restore_finished/0" -> row(Type.TEXT, () -> cutName(Restoration::finished));
      case "restore_begin/1" -> sealed(BackupCut.FORMAT, this::begin);
      case "restore_stamps/2" ->
          sealed(SavedStamps.FORMAT, saved -> saved.restore(node.ledger(), text(0)));
      case "restore_part/5" ->
          copyIn(source -> place(source, text(0), text(1), number(2), number(3), number(4)));
      case "restore_reach/2" -> answer(() -> reach(text(0), number(1)));
      case "restore_behind/0" -> answer(this::copiesBehind);
      case "restore_finish/3" -> answer(() -> finish(text(0), number(1), number(2)));
      case "restore_skip/1" -> answer(() -> skip(number(0)));
      case "restore_append/3" ->
          copyIn(source -> append(text(0), number(1), number(2), part(source)));
      case "restore_keys/3" ->
          copyIn(source -> append(text(0), number(1), number(2), winnersOf(source)));
      case "restore_text/3" ->
          copyIn(source -> append(text(0), number(1), number(2), oldPart(source)));
      case "restore_close/3" -> answer(() -> close(text(0), number(1), text(2)));
      case "restore_unsaved/3" ->
          answer(() -> noteUnsaved(text(0), new UnsavedKeys(number(1), number(2))));
      case "restore_note/2" -> answer(() -> noteOrigin(text(0), text(1)));
      case "restore_noted/2" -> answer(() -> hasOrigin(text(0), text(1)) ? 1 : 0);
      default ->
          throw new WinnowException(
              SqlState.UNDEFINED_FUNCTION,
              "procedure sys." + name + " with " + arguments.size() + " arguments does not exist");
    };
  }

  private CountedCut cut(LongPredicate wholeTables) {
    Restoration.requireNone(session.transaction().catchUp().catalog());
    CutPoint.settleTimes(node);
    return reads.cut(wholeTables);
  }

  private Batch hold(long watermark) {
    session.transaction().catchUp();
    session.require(Right.ADMIN, "keep expired rows");
    RowHold.renew(node.ledger(), watermark);
    return Batch.of(LongColumn.of(watermark));
  }

  private Batch exportWatermark(String query) {
    Set<Long> tables = tablesOf(session.transaction().catchUp().catalog(), query);
    LedgerState state =
        WinnowException.await(new CutPoint(node.ledger()).betweenTransactionsOf(tables::contains));
    long watermark = state.order().numbered();
    session.holdForExport(node.engine().runningReads().hold(tables, watermark));
    return Batch.of(LongColumn.of(watermark));
  }

  private Result exportBatches(String sql) {
    SessionQuery query = new SessionQuery(node, session, sql, List.of());
    Batches encoded = new EncodedBatches(query.start(List.of()), query.fields());
    return new Result.CopyOut(PartPacker.chunkWriter(), 1, encoded);
  }

  private Set<Long> tablesOf(Catalog catalog, String query) {
    try {
      QueryEngine.Prepared plan = node.engine().prepare(catalog, query, List.of());
      plan.relations().forEach(name -> session.access().require(catalog, Privilege.SELECT, name));
      return plan.tables();
    } catch (WinnowException refusedAgainWhenItRuns) {
      return Set.of();
    }
  }

  /**
   * Lets the rows expire that waited for this backup. The tables' ids are joined by commas. Returns
   * the name of the {@link AwaitedFolder}.
   */
  private Batch noteBackup(
      String cluster, long watermark, String tables, String folder, boolean takeOver) {
    LedgerState state = session.transaction().catchUp();
    session.require(Right.ADMIN, "let rows expire");
    if (!cluster.equals(Long.toString(state.cluster().id()))) {
      throw new WinnowException(SqlState.WRONG_STATE, "this backup is of another cluster");
    }
    List<Long> ids =
        Splitter.on(',')
            .splitToStream(tables)
            .map(id -> number(id, 2))
            .distinct()
            .filter(id -> state.catalog().table(id) != null)
            .toList();
    var note = new LifetimeCommand.NoteBackup(ids, watermark);
    String awaited =
        WinnowException.await(AwaitedFolder.note(node.ledger(), note, folder, takeOver));
    return oneValue(awaited.getBytes(StandardCharsets.UTF_8));
  }

  private static Batch oneValue(byte[] value) {
    return Batch.of(new BytesColumn(value, new int[] {0, value.length}, null, 1));
  }

  private byte[] stamps(long from, long to) {
    session.transaction().catchUp();
    return WinnowException.await(SavedStamps.of(node.host(), node.ledger().state(), from, to))
        .seal();
  }

  /** It is empty if there is no such cut. */
  private Batch cutName(Function<Catalog, @Nullable String> which) {
    requireRestorer();
    String name = which.apply(session.transaction().catchUp().catalog());
    return oneValue(Strings.nullToEmpty(name).getBytes(StandardCharsets.UTF_8));
  }

  private void begin(BackupCut cut) {
    CatalogRefill.begin(node.ledger(), cut, session.user());
  }

  /** Takes one sealed value as a COPY's data. The last argument is its length. */
  private <T> Prepared sealed(Envelope<T> format, Consumer<T> step) {
    return copyIn(
        source -> {
          try (MemoryPool.Claim claim = node.memory().statements().claim(0)) {
            int length = Math.clamp(number(arguments.size() - 1), 0, MAX_SEALED_BYTES);
            claim.resize(4L * length);
            step.accept(format.open(new SourceStream(source).readNBytes(length + 1)));
            return 1;
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private long place(
      ByteSource source, String backup, String name, long columns, long from, long to) {
    LedgerState state = session.transaction().catchUp();
    Target target = firstColumns(session.target("COPY", name, List.of()), columns);
    long next = RestorationCommand.placedUntil(state, target.table().id(), from, to);
    // Until they are frozen, extents weigh on every node's copy of the ledger.
    WinnowException.await(
        node.ledger().await(Procedures::freezingKeepsUp, FREEZE_MILLIS).exceptionally(_ -> state));
    try (PartRows rows = new PartRows(source, target, node.memory(), next)) {
      return ExtentRefill.store(
          node.host(), node.ledger(), backup, target.table(), rows, node.mostLogBytes());
    }
  }

  private static boolean freezingKeepsUp(LedgerState state) {
    return state.extents().unfrozen().values().stream()
            .filter(extent -> extent.closed() && extent.isCovered(state.watermark()))
            .count()
        <= (long) UNFROZEN_PER_NODE * state.cluster().counted().size();
  }

  private long reach(String backup, long watermark) {
    return unlessFinished(backup, () -> new RestorationCommand.Reach(backup, watermark));
  }

  private long copiesBehind() {
    LedgerState state = session.transaction().catchUp();
    return WinnowException.await(IndexProgress.copiesBehind(node.host().network(), state));
  }

  private long finish(String backup, long rows, long losers) {
    long resumed =
        unlessFinished(
            backup, () -> new RestorationCommand.Finish(backup, rows, losers, firstNewSeq(0)));
    CutPoint.settleTimes(node);
    return resumed;
  }

  /** Returns the watermark afterwards. */
  private long unlessFinished(String backup, Supplier<RestorationCommand> step) {
    if (!Restoration.hasFinished(session.transaction().catchUp().catalog(), backup)) {
      WinnowException.await(CatalogRefill.propose(node.ledger(), step.get()));
    }
    return node.ledger().state().watermark();
  }

  private long skip(long oldWatermark) {
    WinnowException.await(
        CatalogRefill.propose(
            node.ledger(), new RestorationCommand.Skip(firstNewSeq(oldWatermark))));
    CutPoint.settleTimes(node);
    return node.ledger().state().watermark();
  }

  private long firstNewSeq(long oldWatermark) {
    LedgerState state = node.ledger().state();
    return Restoration.firstNewSeq(
        Math.max(oldWatermark, state.watermark()), node.host().wallMillis(), node.host().random());
  }

  /** Adds a part's rows as any feed would, apart from the first so many. */
  private long append(String name, long columns, long skipped, Function<Target, Batches> part) {
    return session.load(
        "COPY",
        name,
        List.of(),
        target -> {
          Batches rows = part.apply(firstColumns(target, columns));
          return skipped == 0 ? rows : new LaterRows(rows, skipped);
        });
  }

  private Function<Target, Batches> part(ByteSource source) {
    return target -> new PartRows(source, target, node.memory(), 0);
  }

  private Function<Target, Batches> winnersOf(ByteSource source) {
    return target -> new PartRows(source, target, node.memory(), 0).winners();
  }

  /** Of a release before 0.4.0. */
  private Function<Target, Batches> oldPart(ByteSource source) {
    CopyOptions text = CopyOptions.of(Map.of());
    return target ->
        new CopyReader(source, target.forSavedRows(), text, ZoneOffset.UTC, node.memory());
  }

  /** Closes a saved period, although it may not have ended by this cluster's clocks. */
  private long close(String name, long column, String before) {
    Table table = session.table(name);
    Type type = firstFields(table, column + 1).getLast().type();
    long bound = ClosedPeriod.read(type, before, ZoneOffset.UTC);
    return commit(Stream.of(new ClosingCommand.CloseBefore(table.id(), (int) column, bound)));
  }

  private long noteUnsaved(String name, UnsavedKeys unsaved) {
    return commit(
        unsaved.properties(session.table(name).id()).entrySet().stream()
            .map(one -> new CatalogCommand.SetProperty(one.getKey(), one.getValue())));
  }

  private long commit(Stream<CatalogCommand> changes) {
    var steps = changes.map(change -> new CatalogCommit.Step(change, null)).toList();
    return WinnowException.await(node.ledger().propose(new CatalogCommit(steps, List.of())));
  }

  /** Records that a table has all the rows of a saved one, for a restore that is run again. */
  private long noteOrigin(String name, String origin) {
    Table table = session.table(name);
    String end = Long.toString(node.ledger().state().watermark());
    return commit(
        Stream.of(
            new CatalogCommand.SetProperty(RenumberedRows.endProperty(table.id()), end),
            new CatalogCommand.SetProperty(originOf(table), origin)));
  }

  private boolean hasOrigin(String name, String origin) {
    Catalog catalog = session.transaction().catchUp().catalog();
    Table table = catalog.tables().get(name);
    return table != null && origin.equals(catalog.properties().get(originOf(table)));
  }

  private static String originOf(Table table) {
    return "table/" + table.id() + "/origin";
  }

  private static Target firstColumns(Target target, long columns) {
    return target.withFirstStored(firstFields(target.table(), columns).size());
  }

  static List<Field> firstFields(Table table, long columns) {
    if (columns < 1 || columns > table.fields().size()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, "table " + table.name() + " has no column " + columns);
    }
    return table.fields().subList(0, (int) columns);
  }

  private String text(int position) {
    return arguments.get(position);
  }

  private long number(int position) {
    return number(text(position), position);
  }

  private static long number(String text, int position) {
    if (!text.matches("[0-9]{1,18}")) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, "argument " + (position + 1) + " must be a whole number");
    }
    return Long.parseLong(text);
  }

  private Prepared plain(Supplier<Result> start) {
    return new Prepared(call, List.of(), null, _ -> start.get());
  }

  private Prepared rows(List<Field> fields, Supplier<Batches> start) {
    return new Prepared(
        call, List.of(), fields, _ -> new Result.Rows("SELECT", fields, start.get()));
  }

  private Prepared row(Type type, Supplier<Batch> value) {
    return rows(List.of(new Field("result", type, true)), () -> Batches.of(List.of(value.get())));
  }

  private Prepared bytes(Supplier<byte[]> backupStep) {
    return row(
        Type.BYTEA,
        () -> {
          session.transaction().catchUpOnce();
          session.require(Right.READER, "read all tables");
          return oneValue(backupStep.get());
        });
  }

  private Prepared answer(LongSupplier restoreStep) {
    return row(
        Type.INT8,
        () -> {
          requireRestorer();
          return Batch.of(LongColumn.of(Outcomes.ofProposing(STEP, restoreStep)));
        });
  }

  private Prepared copyIn(ToLongFunction<ByteSource> restoreStep) {
    return plain(
        () -> {
          requireRestorer();
          return new Result.CopyIn(
              true, 1, source -> Outcomes.ofProposing(STEP, () -> restoreStep.applyAsLong(source)));
        });
  }

  private void requireRestorer() {
    session.transaction().catchUpOnce();
    session.requireWriter(Right.ADMIN, "restore a backup");
    session.transaction().refuseBlock("A restore");
  }
}

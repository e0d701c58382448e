package winnow.door.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.ObjectStore;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.door.bucket.SavedItem.Kind;
import winnow.door.bucket.SavedItem.Piece;
import winnow.rows.freeze.Comparison;
import winnow.rows.freeze.SegmentWorkers;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;
import winnow.rows.store.Buckets;
import winnow.rows.store.Copy;
import winnow.rows.store.DroppedTables.Remains;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;

/**
 * A holder's part in a checkpoint: it uploads rows, and reads back what another has uploaded. The
 * heavy work shares the threads and the memory of freezing, which never wait for the store.
 */
final class PieceHolder {
  static final int AT_ONCE = 3;
  static final long ANSWER_MILLIS = 2_000;

  private static final int MOST_WAITING = 256;
  private static final long KEPT_MILLIS = 10_000;
  private static final long CATCH_UP_MILLIS = 5_000;

  /** The checkpoint that asks: its storage, and its cut's watermark. */
  record Occasion(long storage, long watermark) {}

  /** Something to do for a checkpoint. */
  sealed interface Task {}

  /**
   * Puts some rows in the bucket.
   *
   * @param overwrite whether an object that is there has been found wrong
   */
  record Upload(WantedRows rows, boolean overwrite) implements Task {}

  /** Fails with BAD_FILE unless the bucket has a piece's object, and it is right. */
  record ReadBack(Piece piece) implements Task {}

  /**
   * Begins a task, or asks about it again. One may take minutes, and a call that was left open so
   * long would hide the loss of its answer.
   *
   * @param id random
   */
  record AskHolder(long id, Occasion occasion, Task task) implements Request<HolderProgress> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** The piece is null while the task goes on. */
  record HolderProgress(@Nullable Piece piece) {}

  /** A piece, and the open file with its bytes, or with only its stub if it is cold. */
  private record Packed(Piece piece, DiskFile file, boolean isCold) {}

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final SegmentWorkers workers;
  private final Buckets buckets;
  private final Loop loop;
  private final Counter uploadedBytes;
  private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private final Map<Long, CompletableFuture<Piece>> tasks = new HashMap<>();
  private int working;

  PieceHolder(
      Host host,
      Ledger ledger,
      LocalStore store,
      SegmentWorkers workers,
      Buckets buckets,
      Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.workers = workers;
    this.buckets = buckets;
    this.loop = loop;
    uploadedBytes = host.meters().counter("winnow.storage.uploaded.bytes");
  }

  void serve() {
    host.network().serve(AskHolder.class, loop, (_, asked) -> answer(asked));
  }

  private CompletableFuture<HolderProgress> answer(AskHolder asked) {
    CompletableFuture<Piece> task = tasks.get(asked.id);
    if (task == null) {
      task = inTurn(asked.occasion, (state, bucket) -> perform(state, bucket, asked.task));
      tasks.put(asked.id, task);
      var _ = task.whenComplete((_, _) -> loop.after(KEPT_MILLIS, () -> tasks.remove(asked.id)));
    }
    CompletableFuture<HolderProgress> answer = task.thenApply(HolderProgress::new);
    loop.after(ANSWER_MILLIS, () -> answer.complete(new HolderProgress(null)));
    return answer;
  }

  /** Whether an older piece is still what its name says. It needs no copy of the rows. */
  CompletableFuture<Boolean> isSound(Occasion occasion, Piece piece) {
    return inTurn(occasion, (_, bucket) -> readBack(bucket, piece, _ -> true));
  }

  private CompletableFuture<Piece> perform(LedgerState state, ObjectStore bucket, Task task) {
    return switch (task) {
      case Upload upload -> upload(state, bucket, upload);
      case ReadBack(Piece piece) ->
          readBack(bucket, piece, found -> piece.kind() != Kind.TAIL || agrees(state, piece, found))
              .thenApply(
                  isRight -> {
                    if (!isRight) {
                      throw HashedObjects.missingOrDamaged(piece.name());
                    }
                    return piece;
                  });
    };
  }

  private <T> CompletableFuture<T> inTurn(
      Occasion occasion, BiFunction<LedgerState, ObjectStore, CompletableFuture<T>> work) {
    if (waiting.size() >= MOST_WAITING) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "node " + ledger.self() + " is behind with its uploads");
    }
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    waiting.add(turn);
    startSome();
    return turn.thenCompose(_ -> ledger.await(state -> fits(occasion, state), CATCH_UP_MILLIS))
        .thenCompose(
            state ->
                buckets.open(Storage.in(state)).thenCompose(bucket -> work.apply(state, bucket)))
        .whenCompleteAsync(
            (_, _) -> {
              working--;
              startSome();
            },
            loop);
  }

  private static boolean fits(Occasion occasion, LedgerState state) {
    return Storage.idIn(state) == occasion.storage && state.watermark() >= occasion.watermark;
  }

  private void startSome() {
    while (working < AT_ONCE && !waiting.isEmpty()) {
      working++;
      waiting.remove().complete(true);
    }
  }

  private CompletableFuture<Piece> upload(LedgerState state, ObjectStore bucket, Upload asked) {
    Frozen segment = asked.rows.segment();
    return workers
        .run(() -> segment == null ? buildTail(state, asked.rows) : open(asked.rows, segment))
        .thenCompose(
            packed ->
                closing(packed.file, () -> save(state, bucket, packed, asked.overwrite))
                    .thenApply(_ -> packed.piece));
  }

  private CompletableFuture<Boolean> save(
      LedgerState state, ObjectStore bucket, Packed packed, boolean overwrite) {
    return (overwrite ? completedFuture(false) : bucket.exists(packed.piece.name()))
        .thenCompose(
            there -> {
              if (there) {
                return completedFuture(true);
              }
              return packed.isCold
                  ? carryOver(Storage.in(state), bucket, packed.piece)
                  : put(bucket, packed.piece, packed.file);
            });
  }

  private CompletableFuture<Boolean> put(ObjectStore bucket, Piece piece, DiskFile file) {
    return bucket
        .put(piece.name(), FileStreams.contentOf(file))
        .thenRun(() -> uploadedBytes.increment((double) piece.bytes()))
        .thenApply(_ -> true);
  }

  /** Copies a cold segment from the former storage. Its only copy is never written over. */
  private CompletableFuture<Boolean> carryOver(Storage storage, ObjectStore bucket, Piece piece) {
    CompletableFuture<Boolean> carried =
        storage.former() == null
            ? completedFuture(false)
            : buckets
                .open(storage.coldSource())
                .thenCompose(
                    former ->
                        readBack(former, piece, _ -> true, draft -> put(bucket, piece, draft)));
    return carried.thenApply(
        done -> {
          if (!done) {
            throw new WinnowException(
                SqlState.WRONG_STATE,
                "the object %s has cold rows, and is missing or damaged in %s"
                    .formatted(piece.name(), storage.coldSource().address().url()),
                "Put it back, or expire its rows.");
          }
          return true;
        });
  }

  private Packed open(WantedRows wanted, Frozen frozen) {
    FileId id = FileId.segment(wanted.table(), frozen.id(), frozen.checksum());
    DiskFile file = host.disk().open(id.path());
    try {
      Segment segment = Segment.openUnmapped(file);
      boolean isCold = segment.stubEnd() > latest(ledger.state(), wanted.table()).freed();
      boolean isExpired = segment.isStub() && !isCold;
      if (isExpired && !wanted.mayBeStub()) {
        throw new WinnowException(SqlState.UNAVAILABLE, "rows expired before they were uploaded");
      }
      segment.verify();
      return new Packed(
          new Piece(
              wanted.table(),
              frozen.id(),
              isExpired ? Kind.STUB : Kind.SEGMENT,
              frozen.checksum(),
              isExpired ? file.size() : segment.wholeBytes(),
              0,
              frozen.rows(),
              frozen.losers(),
              frozen.firstSeq(),
              frozen.endSeq()),
          file,
          isCold);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  private Packed buildTail(LedgerState state, WantedRows wanted) {
    Table table = latest(state, wanted.table()).table();
    DiskFile draft = draft();
    try (Copy tail = stretch(state, table.id(), wanted.extent(), wanted.from(), wanted.to())) {
      SeqMap seqs = tail.seqs();
      int rows = wanted.to() - wanted.from();
      long checksum =
          SegmentWriter.write(
              tail.rows(),
              rows,
              table.asStoredWith(tail.rows().columnCount()).types(),
              table.key(),
              seqs,
              tail.losers(),
              draft);
      return new Packed(
          new Piece(
              table.id(),
              wanted.extent(),
              Kind.TAIL,
              checksum,
              draft.size(),
              wanted.from(),
              rows,
              tail.losers().getCardinality(),
              seqs.seqAt(0),
              seqs.seqAt(rows - 1) + 1),
          draft,
          false);
    } catch (RuntimeException failure) {
      draft.close();
      throw failure;
    }
  }

  private Copy stretch(LedgerState state, long table, long extent, int from, int to) {
    Remains known = latest(state, table);
    if (!known.hasJudged(extent, to)) {
      throw new WinnowException(SqlState.UNAVAILABLE, "a table was dropped before it was judged");
    }
    LedgerState having = state.with(known.extents());
    return new LogStretch(store.open(having, table, extent), from, to);
  }

  /** A table as a state has it, or as it was before it was dropped. */
  private Remains latest(LedgerState state, long id) {
    Table table = state.catalog().table(id);
    Remains found =
        table == null
            ? store.dropped().find(id)
            : new Remains(
                table, state.catalog().floorOf(id).freed(), state.extents(), state.watermark());
    if (found == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "a table was dropped before it was uploaded");
    }
    return found;
  }

  /** Full disks may be waiting for this checkpoint to let rows expire. */
  private DiskFile draft() {
    return store.extentFiles().draft(store.health().claim(DiskRoom.Use.EXPIRY));
  }

  private CompletableFuture<Boolean> readBack(
      ObjectStore bucket, Piece piece, Predicate<Segment> test) {
    return readBack(bucket, piece, test, _ -> completedFuture(true));
  }

  private CompletableFuture<Boolean> readBack(
      ObjectStore bucket,
      Piece piece,
      Predicate<Segment> test,
      Function<DiskFile, CompletableFuture<Boolean>> ifRight) {
    return loop.submit(this::draft)
        .thenCompose(
            draft -> {
              OutputStream into = FileStreams.filling(draft);
              return closing(
                  draft,
                  () ->
                      bucket
                          .copy(piece.name(), into)
                          .thenCompose(
                              found ->
                                  workers.run(() -> found && isRight(piece, into, draft, test)))
                          .thenCompose(
                              right -> right ? ifRight.apply(draft) : completedFuture(false)));
            });
  }

  private boolean isRight(
      Piece piece, OutputStream filled, DiskFile file, Predicate<Segment> test) {
    try {
      filled.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (file.size() != piece.bytes()) {
      return false;
    }
    Segment found;
    try {
      found = Segment.openUnmapped(file);
      found.verify();
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.DATA_CORRUPTED)) {
        throw failure;
      }
      return false;
    }
    return found.checksum() == piece.checksum() && test.test(found);
  }

  /** A segment's checksum is the ledger's. A tail's is only its builder's word. */
  private boolean agrees(LedgerState state, Piece piece, Segment found) {
    try (Copy own =
        stretch(state, piece.table(), piece.extent(), piece.firstRow(), piece.endRow())) {
      return Comparison.agree(own, found);
    }
  }

  private <T> CompletableFuture<T> closing(DiskFile file, Supplier<CompletableFuture<T>> work) {
    return completedFuture(true)
        .thenCompose(_ -> work.get())
        .whenCompleteAsync((_, _) -> file.close(), loop);
  }
}

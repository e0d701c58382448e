package winnow.query.exec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.store.SpilledParts;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Every kind of join. With no keys, all rows have the same one, which makes it a nested loop.
 *
 * <p>If the right side outgrows memory, both sides go to disk in parts by key, and each part is
 * joined on its own. A part that cannot be split is joined in several passes over its left rows.
 */
final class HashJoin {
  private static final int TABLE_BYTES_PER_ROW = 40;

  /** When memory holds no more than this, it is too short for smaller parts to help. */
  private static final int FEW_ROWS = 64;

  private final Plan.Join plan;
  private final ColumnUse use;
  private final GroupTables spares;
  private final Compiler compiler;
  private final Scratch scratch;
  private final JoinTables tables;
  private final List<Expr> leftColumns;
  private final List<Expr> rightColumns;

  /** What its reader does not use of the result may be anything, in any form. */
  HashJoin(
      Plan.Join plan,
      ColumnUse use,
      Compiler compiler,
      Scratch scratch,
      JoinTables tables,
      GroupTables spares) {
    this.tables = tables;
    this.plan = plan;
    this.use = use;
    this.spares = spares;
    this.compiler = compiler;
    this.scratch = scratch;
    this.leftColumns = keyed(plan.left(), Plan.JoinKey::left);
    this.rightColumns = keyed(plan.right(), Plan.JoinKey::right);
  }

  private List<Expr> keyed(Plan side, Function<Plan.JoinKey, Expr> key) {
    return Stream.concat(plan.keys().stream().map(key), Expr.refs(side.types()).stream()).toList();
  }

  Batches run(Batches left, Batches right) {
    // A pass takes one batch more than it has room for, and a small side comes as a single one.
    Batches pieces =
        JoinIndexer.isReservedWithTable(plan) ? Streams.flatMap(right, Streams::of) : right;
    return join(
        Stride.map(left, leftColumns, compiler.projection(leftColumns)),
        Stride.map(pieces, rightColumns, withBlanks(compiler.projection(rightColumns))),
        0);
  }

  /** Empties the right side's texts of which at most the NULLs matter, as often of a key's copy. */
  private UnaryOperator<Batch> withBlanks(UnaryOperator<Batch> keyed) {
    int shift = plan.left().types().size() - plan.keys().size();
    BitSet tested = plan.residual().columns();
    // The index of an OR computes its keys again, from the table's rows.
    EitherIndex.arms(plan).stream()
        .flatMap(List::stream)
        .flatMapToInt(key -> key.right().columns().stream())
        .forEach(column -> tested.set(plan.left().types().size() + column));
    int[] unvalued =
        IntStream.range(plan.keys().size(), rightColumns.size())
            .filter(
                i ->
                    rightColumns.get(i).type().kind().isText()
                        || rightColumns.get(i).type().kind() == Kind.UUID)
            .filter(i -> !use.valued().get(shift + i) && !tested.get(shift + i))
            .toArray();
    return batch -> {
      List<Column> columns = new ArrayList<>(keyed.apply(batch).columns());
      int rows = batch.rows();
      for (int i : unvalued) {
        columns.set(
            i,
            Dictionaries.blanks(
                rightColumns.get(i).type().kind(), Vectors.nulls(columns.get(i)), rows));
      }
      return new Batch(rows, columns);
    };
  }

  private Batches join(Batches left, Batches right, int depth) {
    Reservation memory = scratch.reserve();
    HeldVectors held = new HeldVectors(Expr.types(rightColumns));
    Batches joined =
        Streams.lazy(
            () -> {
              if (depth == 0 && JoinTables.keeps(plan)) {
                JoinTable table = tables.borrow(plan, () -> buildForGood(held, right));
                if (table != null) {
                  return Streams.closing(
                      probe(table, left, true), () -> tables.giveBack(plan, table));
                }
              } else if (fill(held, right, memory)) {
                return buildAndProbe(held, left);
              }
              return plan.keys().isEmpty()
                      || depth >= SpilledParts.MAX_DEPTH
                      || (depth > 0 && held.rows() <= FEW_ROWS)
                  ? inPasses(left, right, held, memory)
                  : inParts(left, right, held, memory, depth);
            });
    return Streams.closing(
        joined,
        () -> {
          try (left;
              right) {
            memory.close();
          }
        });
  }

  private Batches buildAndProbe(HeldVectors held, Batches left) {
    if (!JoinTables.readsPart(plan.right())) {
      return probe(build(held, newKeys()), left, false);
    }
    KeyTable keys = spares.take(plan, JoinKeys.types(plan.keys()));
    return Streams.closing(probe(build(held, keys), left, false), () -> spares.keep(plan, keys));
  }

  private Batches probe(JoinTable table, Batches left, boolean tableIsKept) {
    boolean nothing =
        table.rows().rows() == 0
            && EnumSet.of(Plan.JoinKind.INNER, Plan.JoinKind.RIGHT, Plan.JoinKind.SEMI)
                .contains(plan.kind());
    return nothing
        ? Batches.of(List.of())
        : new JoinPass(plan, use.read(), table, compiler, null, true)
            .run(left, tableIsKept ? tables.scratch() : scratch, tableIsKept);
  }

  private KeyTable newKeys() {
    return KeyTable.ofMany(JoinKeys.types(plan.keys()));
  }

  private JoinTable build(HeldVectors held, KeyTable empty) {
    List<Batch> pieces = held.takeEach();
    List<Batch> rows =
        pieces.stream()
            .map(piece -> Vectors.columns(piece, plan.keys().size(), rightColumns.size()))
            .toList();
    return new JoinTable(
        pieces, VectorAppender.concat(rows, plan.right().types()), plan.keys(), empty);
  }

  /**
   * The table of a broadcast side; null if the node has no room. Its rows are in memory already, so
   * spilling them would free little, and one batch of them is not even copied.
   */
  private @Nullable JoinTable buildForGood(HeldVectors held, Batches right) {
    Reservation lasting = tables.scratch().reserve();

    for (Batch batch; (batch = right.next()) != null; ) {
      held.add(batch);
      long copied =
          held.rows() == batch.rows()
              ? Vectors.plainBytes(Vectors.columns(batch, 0, plan.keys().size()))
              : held.sizeBytes();
      if (!lasting.tryHold(tableBytes(copied, held.rows()) + indexBytes(held))) {
        lasting.close();
        return null;
      }
    }

    return build(held, newKeys());
  }

  private static long tableBytes(long copiedBytes, int rows) {
    return copiedBytes * 3 / 2 + (long) TABLE_BYTES_PER_ROW * rows;
  }

  private long indexBytes(HeldVectors held) {
    return JoinIndexer.isReservedWithTable(plan)
        ? JoinIndexer.bytesFor(plan, compiler, held.rows(), held.sizeBytes())
        : 0;
  }

  /** Reads right rows until they end, which gives true, or memory does. */
  private boolean fill(HeldVectors held, Batches right, Reservation memory) {
    for (Batch batch; (batch = right.next()) != null; ) {
      held.add(batch);
      if (!memory.tryResize(tableBytes(held.sizeBytes(), held.rows()) + indexBytes(held))) {
        return false;
      }
    }
    return true;
  }

  private Batches inParts(
      Batches left, Batches right, HeldVectors held, Reservation memory, int depth) {
    SpilledParts rights =
        new SpilledParts(scratch, Expr.types(rightColumns), plan.keys().size(), depth);
    held.takeEach().forEach(rights::add);
    memory.tryResize(0);
    Streams.drain(right, rights::add);
    SpilledParts lefts =
        new SpilledParts(scratch, Expr.types(leftColumns), plan.keys().size(), depth);
    Streams.drain(left, lefts::add);
    return Streams.closing(
        Streams.concat(
            SpilledParts.PARTS, part -> join(lefts.read(part), rights.read(part), depth + 1)),
        () -> {
          lefts.close();
          rights.close();
        });
  }

  private Batches inPasses(Batches left, Batches right, HeldVectors held, Reservation memory) {
    RowSpool lefts = new RowSpool(Expr.types(leftColumns), scratch);
    // A scan may reuse a batch's arrays for the next, so these are copies.
    Streams.drain(
        left, batch -> lefts.add(batch.gather(Vectors.ascending(batch.rows()), batch.rows())));
    BitSet matchedLeft = new BitSet();
    AtomicBoolean ended = new AtomicBoolean();
    return Streams.closing(
        Streams.chain(
            () -> {
              if (ended.get()) {
                return null;
              }
              ended.set(held.rows() == 0 && fill(held, right, memory));
              return new JoinPass(
                      plan, use.read(), build(held, newKeys()), compiler, matchedLeft, ended.get())
                  .run(lefts.read(), scratch, false);
            }),
        lefts::close);
  }
}

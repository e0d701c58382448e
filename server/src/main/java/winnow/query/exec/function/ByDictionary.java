package winnow.query.exec.function;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.WinnowException;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * Computes an expression of one dictionary-coded column once for each entry, as soon as enough rows
 * have come for that to pay.
 */
final class ByDictionary implements Evaluator {
  private static final int MAX_BYTES = 4 << 20;

  private final int position;
  private final Kind kind;
  private final Evaluator direct;
  private @Nullable BytesColumn dictionary;
  private long rowsSeen;
  private boolean failed;
  private boolean someEntryIsNull;

  /** The result for each entry, and last for NULL. */
  private @Nullable Column results;

  ByDictionary(Expr.Ref column, Evaluator direct) {
    this.position = column.index();
    this.kind = column.type().kind();
    this.direct = direct;
  }

  @Override
  public Column evaluate(Batch batch) {
    if (!(batch.column(position) instanceof DictColumn coded)) {
      return direct.evaluate(batch);
    }
    if (coded.dictionary() != dictionary) {
      dictionary = coded.dictionary();
      rowsSeen = 0;
      failed = false;
      results = null;
    }
    rowsSeen += batch.rows();
    if (results == null && !failed && rowsSeen * 2 > coded.dictionary().size()) {
      results =
          evaluateEntries(
              Dictionaries.entries(coded.dictionary(), kind, 0, coded.dictionary().size()));
    }
    return results == null ? direct.evaluate(batch) : lookUp(results, coded);
  }

  private @Nullable Column evaluateEntries(BytesColumn entries) {
    int size = entries.size() + 1;
    int[] offsets = Arrays.copyOf(entries.offsets(), size + 1);
    offsets[size] = offsets[size - 1];
    boolean[] nulls =
        entries.nulls() == null ? new boolean[size] : Arrays.copyOf(entries.nulls(), size);
    nulls[size - 1] = true;
    Column[] columns = new Column[position + 1];
    Arrays.fill(columns, new BytesColumn(entries.data(), offsets, nulls, size));
    try {
      Batch all = new Batch(size, Arrays.asList(columns));
      Column values = QueryTask.footprint().attempt(MAX_BYTES, () -> direct.evaluate(all));
      someEntryIsNull = IntStream.range(0, entries.size()).anyMatch(values::isNull);
      return values instanceof DictColumn ? DictColumn.plain(Vectors.bounded(values)) : values;
    } catch (WinnowException perhapsOfAnUnusedEntry) {
      failed = true;
      return null;
    }
  }

  private Column lookUp(Column results, DictColumn coded) {
    int rows = coded.size();
    int[] codes = coded.codes();
    boolean[] nulls = coded.nulls();
    if (nulls != null) {
      codes = Arrays.copyOf(codes, rows);
      for (int row = 0; row < rows; row++) {
        codes[row] = nulls[row] ? results.size() - 1 : codes[row];
      }
    }
    if (nulls == null && results instanceof LongColumn longs && !someEntryIsNull) {
      return LongColumn.of(longs.values()).gather(codes, rows);
    }
    return Vectors.view(results, codes, rows);
  }
}

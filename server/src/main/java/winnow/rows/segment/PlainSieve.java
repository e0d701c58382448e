package winnow.rows.segment;

import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;

/** Sifts rows that have no summaries, one column after another. */
record PlainSieve(Rows source, List<Condition> conditions) implements Sieve {
  private static final int TESTED_BYTES = 1 << 20;

  @Override
  public boolean mayPass(int window) {
    return true;
  }

  @Override
  public Selection select(Selection rows) {
    Selection passing = rows;
    for (Condition condition : conditions) {
      if (passing.count() > 0) {
        passing = select(condition, passing);
      }
    }
    return passing;
  }

  /** A window of wide values is tested in parts. */
  private Selection select(Condition condition, Selection rows) {
    int[] column = {condition.column()};
    int count =
        condition instanceof Condition.OnLongs
            ? rows.count()
            : source.fitting(column, rows, rows.count(), TESTED_BYTES);
    if (count == rows.count()) {
      return rows.passing(condition, read(column, rows, Supply.FRESH).column(0));
    }
    int half = Math.max(count, rows.count() / 2);
    Selection head = select(condition, rows.slice(0, half));
    Selection tail = select(condition, rows.slice(half, rows.count()));
    int[] offsets = Arrays.copyOf(head.offsets(), head.count() + tail.count());
    System.arraycopy(tail.offsets(), 0, offsets, head.count(), tail.count());
    return Selection.of(offsets, offsets.length);
  }

  @Override
  public Batch read(int[] columns, Selection rows, Supply supply) {
    if (columns.length == 0) {
      return new Batch(rows.count(), List.of());
    }
    if (source instanceof Segment segment) {
      return segment.read(columns, rows, supply);
    }
    int span = rows.end() - rows.first();
    if (span > 2 * rows.count()) {
      return source.fetch(columns, rows.offsets(), rows.count());
    }
    Batch all = source.read(columns, rows.first(), rows.end());
    if (span == rows.count()) {
      return all;
    }
    int[] places = new int[rows.count()];
    int[] offsets = rows.offsets();
    Arrays.setAll(places, place -> offsets[place] - offsets[0]);
    return all.gather(places, places.length);
  }
}

package winnow.rows.segment;

import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;

/** Sifts rows that have no summaries, one column after another. */
record PlainSieve(Rows source, List<Condition> conditions) implements Sieve {
  @Override
  public boolean mayPass(int window) {
    return true;
  }

  @Override
  public Selection select(Selection rows) {
    Selection passing = rows;
    for (Condition condition : conditions) {
      if (passing.count() > 0) {
        Batch values = read(new int[] {condition.column()}, passing, Supply.FRESH);
        passing = passing.passing(condition, values.column(0));
      }
    }
    return passing;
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

package winnow.segment;

import java.util.List;
import winnow.row.Batch;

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
        int[] places = new int[passing.count()];
        Batch values = read(new int[] {condition.column()}, passing, Supply.FRESH);
        passing = passing.pick(places, condition.test(values.column(0), places));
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
    return rows.end() - rows.first() == rows.count()
        ? source.read(columns, rows.first(), rows.end())
        : source.fetch(columns, rows.offsets(), rows.count());
  }
}

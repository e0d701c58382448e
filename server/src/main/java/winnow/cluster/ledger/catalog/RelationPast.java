package winnow.cluster.ledger.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import winnow.base.row.Type;

/**
 * The past of one table or view, under whatever name.
 *
 * @param firstWatermark reads below it are refused: a view had another query then, or a table was
 *     made along with its first rows
 * @param reusedColumns by position, the watermarks at which 0.5.0 gave a column a name that another
 *     had had. It did not record which, so earlier reads of the column are refused.
 * @param formerTypes the oldest first
 */
public record RelationPast(
    long firstWatermark,
    NameHistory columns,
    TreePMap<Integer, Long> reusedColumns,
    List<FormerType> formerTypes) {
  /** A type that the column at a position had below a watermark. */
  public record FormerType(int position, Type type, long until) {}

  static final RelationPast NONE =
      new RelationPast(0, NameHistory.NONE, TreePMap.empty(), List.of());

  public RelationPast from(long watermark) {
    return new RelationPast(watermark, columns, reusedColumns, formerTypes);
  }

  public RelationPast with(NameHistory changed) {
    return new RelationPast(firstWatermark, changed, reusedColumns, formerTypes);
  }

  public RelationPast withReused(int column, long watermark) {
    return new RelationPast(
        firstWatermark, columns, reusedColumns.plus(column, watermark), formerTypes);
  }

  RelationPast with(FormerType former) {
    return new RelationPast(
        firstWatermark,
        columns,
        reusedColumns,
        Stream.concat(formerTypes.stream(), Stream.of(former)).toList());
  }
}

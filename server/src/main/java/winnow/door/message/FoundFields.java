package winnow.door.message;

import java.util.BitSet;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Which of the fields that a mapping names the rows have. A missing one may be misspelt, and would
 * then make its column NULL, or leave out every row.
 */
public final class FoundFields {
  private final List<FieldPath> fields;
  private final int conditions;
  private final BitSet required = new BitSet();
  private final BitSet inRow = new BitSet();
  private final BitSet inEarlierRows = new BitSet();

  /** Those for whose lack alone a row was left out, and the map's * if a row was kept. */
  private final BitSet needed = new BitSet();

  private final int rest;

  FoundFields(Mapping mapping) {
    fields = mapping.fields();
    conditions = mapping.where().size();
    rest = fields.indexOf(new FieldPath(mapping.rest(), false));
    for (int place = 0; place < fields.size(); place++) {
      required.set(place, !mapping.optional().contains(fields.get(place)));
    }
  }

  void nextRow() {
    inEarlierRows.or(inRow);
    inRow.clear();
  }

  /** The row has the field, or is known to have a place for it. */
  void add(FieldNode field) {
    if (field.place >= 0) {
      inRow.set(field.place);
    }
  }

  /** However the fields inside a null are spelt, they are NULL. */
  void addWithInside(FieldNode field) {
    add(field);
    if (field.isObject) {
      field.children.values().forEach(this::addWithInside);
      field.outside.values().forEach(this::add);
    }
  }

  /** Whether the row has a field that fails its condition, so that no other matters. */
  private boolean fails(long conditionsMet) {
    for (int place = 0; place < conditions; place++) {
      if ((conditionsMet & (1L << place)) == 0 && (inRow.get(place) || !required.get(place))) {
        return true;
      }
    }
    return false;
  }

  void requireInRow(long conditionsMet) {
    int missing = firstMissing(required, inRow);
    if (missing >= 0 && !fails(conditionsMet)) {
      throw lacks("the row has no field ", missing);
    }
  }

  void noteNeeded(long conditionsMet) {
    if (!fails(conditionsMet)) {
      needed.set(0, conditions);
      if (rest >= 0 && Long.bitCount(conditionsMet) == conditions) {
        needed.set(rest);
      }
    }
  }

  /** At the end of a file, throws if a row needed a field that none had. */
  public void requireInSomeRow() {
    needed.and(required);
    int missing = firstMissing(needed, inEarlierRows);
    if (missing >= 0) {
      throw lacks("no row has the field ", missing);
    }
  }

  private static int firstMissing(BitSet wanted, BitSet found) {
    int place = wanted.nextSetBit(0);
    while (place >= 0 && found.get(place)) {
      place = wanted.nextSetBit(found.nextClearBit(place));
    }
    return place;
  }

  private WinnowException lacks(String problem, int place) {
    return new WinnowException(
        SqlState.UNDEFINED_COLUMN,
        "%s%s, which %s. Check its spelling, or write %2$s? if rows may lack it"
            .formatted(
                problem,
                fields.get(place),
                place < conditions ? "where tests as a plain value" : "the map names"));
  }
}

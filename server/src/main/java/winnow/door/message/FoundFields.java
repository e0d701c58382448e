package winnow.door.message;

import java.util.BitSet;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Which of the fields that a mapping names a row has. A missing one may be misspelt, and would then
 * make its column NULL, or leave out every row.
 */
public final class FoundFields {
  /** What the rows of a file have had and lacked so far. */
  public static final class InFile {
    private final Mapping mapping;
    private final BitSet had = new BitSet();

    /** Those for whose lack alone a row was left out, and the map's * if a row was kept. */
    private final BitSet lacked = new BitSet();

    public InFile(Mapping mapping) {
      this.mapping = mapping;
    }

    /** At the end of the file, throws if a row lacked a field that none had. */
    public void requireInSomeRow() {
      int missing = firstMissing(lacked, had);
      if (missing >= 0) {
        throw lacks(mapping, "no row has the field ", missing);
      }
    }
  }

  private final Mapping mapping;

  private final int conditions;
  private final BitSet required = new BitSet();
  private final BitSet inRow = new BitSet();

  /** Those that it has only in that they lie inside a null, however they are spelt. */
  private final BitSet insideNull = new BitSet();

  private final int rest;

  FoundFields(Mapping mapping) {
    this.mapping = mapping;
    List<FieldPath> fields = mapping.fields();
    conditions = mapping.where().size();
    rest = fields.indexOf(new FieldPath(mapping.rest(), false));
    for (int place = 0; place < fields.size(); place++) {
      required.set(place, !mapping.optional().contains(fields.get(place)));
    }
  }

  void nextRow() {
    insideNull.clear();
    inRow.clear();
  }

  /** The row has the field, or is known to have a place for it. */
  void add(FieldNode field) {
    for (int place : field.places) {
      inRow.set(place);
    }
  }

  /** However the fields inside a null are spelt, they are NULL. */
  void addWithInside(FieldNode field) {
    add(field);
    if (field.isObject) {
      for (FieldNode inner : field.children.values()) {
        addWithInside(inner);
        for (int place : inner.places) {
          insideNull.set(place);
        }
      }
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
      throw lacks(mapping, "the row has no field ", missing);
    }
  }

  void addTo(InFile file, long conditionsMet) {
    boolean matters = !fails(conditionsMet);
    boolean kept = Long.bitCount(conditionsMet) == conditions;
    for (int place = 0; place < Math.max(conditions, rest + 1); place++) {
      if (inRow.get(place)) {
        file.had.set(place, file.had.get(place) || !insideNull.get(place));
      } else if (required.get(place) && (place < conditions ? matters : kept)) {
        file.lacked.set(place);
      }
    }
  }

  private static int firstMissing(BitSet wanted, BitSet found) {
    int place = wanted.nextSetBit(0);
    while (place >= 0 && found.get(place)) {
      place = wanted.nextSetBit(found.nextClearBit(place));
    }
    return place;
  }

  private static WinnowException lacks(Mapping mapping, String problem, int place) {
    return new WinnowException(
        SqlState.UNDEFINED_COLUMN,
        "%s%s, which %s. Check its spelling, or write %2$s? if rows may lack it"
            .formatted(
                problem,
                mapping.fields().get(place),
                place < mapping.where().size() ? "where tests as a plain value" : "the map names"));
  }
}

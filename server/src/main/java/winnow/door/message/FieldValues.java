package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Numerics;
import winnow.base.value.Spans;
import winnow.base.value.ValueErrors;
import winnow.door.copy.CopyReader;
import winnow.door.copy.Target;

/**
 * One row's values as text, by {@linkplain FieldNode slot}. What is wrong with a field is noted and
 * not thrown, since a later field may show that the row is to be left out.
 */
public final class FieldValues {
  /** How deep objects and lists may lie in each other. */
  static final int MAX_DEPTH = 1000;

  private static final int MAX_DECIMAL_BYTES = 400;
  private static final int MAX_DECIMAL_SCALE = 1000;
  private static final int UUID_BYTES = 16;
  private static final int KEPT_BYTES = 64 << 10;

  /** What a slot holds. */
  public enum Held {
    NOTHING,
    NULL,
    TEXT,
    /** A value of CSV without quotes. */
    BARE,
    /** A JSON string that no schema describes. */
    STRING,
    NUMBER,
    /** A number whose trailing zeros come from its type. */
    DECIMAL,
    /** A floating-point number that may not be what its sender had in mind. */
    FLOAT,
    BYTES,
    /** A time in UTC. */
    INSTANT,
    /** Text in which numbers and times are written as FIX does. */
    FIX,
    /** JSON text with half of a surrogate pair. */
    BROKEN_TEXT,
    NESTED,
    REPEATED,
    /** The way to the field leads through a list or a plain value. */
    UNREACHABLE;

    public boolean isNull() {
      return this == NOTHING || this == NULL;
    }

    /** Whether its format does not say how a number is written in it. */
    boolean isFreeText() {
      return this == TEXT || this == BARE || this == STRING;
    }

    public boolean isNumber() {
      return this == NUMBER || this == DECIMAL || this == FLOAT;
    }
  }

  private final FieldNode root;

  /** For each condition, the values that meet it. */
  private final List<List<byte[]>> conditions;

  private final String rest;
  private final boolean rejectsNulls;
  private final boolean decimalStrings;
  private final FoundFields found;
  private final SkippedFields skipped = new SkippedFields();

  /** The slots whose fields the row's type declares, though the row may leave them unset. */
  private final BitSet declared = new BitSet();

  /** The slots whose fields the map looks for inside a null. They are NULL, and not missing. */
  private final BitSet insideNull = new BitSet();

  private ByteSink text = new ByteSink(256);
  private Held[] held = {};
  private long[] spans = {};

  /** For each slot, the path of its field, or of both if there were two. */
  private String[] paths = {};

  private int width;
  private int valueStart;
  private long conditionsMet;
  private long conditionsFailed;
  private @Nullable WinnowException damage;
  private @Nullable String unknown;
  private boolean restUnreachable;
  private boolean isDebeziums;
  private boolean hasPlaceholderMap;

  public FieldValues(FieldNode root) {
    this.root = root;
    Mapping mapping = root.mapping;
    conditions =
        mapping.where().values().stream()
            .map(values -> values.stream().map(value -> value.getBytes(UTF_8)).toList())
            .toList();
    rest = String.join(".", mapping.rest());
    rejectsNulls = mapping.unknownFields() == Mapping.UnknownFields.REJECT;
    decimalStrings = mapping.decimalStrings();
    found = new FoundFields(mapping);
    Mapping.require(
        root.deletions != null || !root.outside.containsKey(FieldPath.DELETED),
        "$deleted needs a table that exists");
  }

  public void clear() {
    Arrays.fill(held, 0, width, Held.NOTHING);
    if (text.size() > KEPT_BYTES) {
      text = new ByteSink(256);
    }
    text.truncate(0);
    width = 0;
    valueStart = 0;
    conditionsMet = 0;
    unknown = null;
    restUnreachable = false;
    isDebeziums = false;
    hasPlaceholderMap = false;
    conditionsFailed = 0;
    damage = null;
    declared.clear();
    insideNull.clear();
    skipped.clear();
    found.nextRow();
  }

  /** Notes that the row is Debezium's, and that no schema says how its decimals are written. */
  void markAsDebeziums() {
    isDebeziums = true;
  }

  /** Notes that the row cannot be read, although the next can. */
  public void markAsDamaged(WinnowException cause) {
    damage = cause;
  }

  /** Notes that the row's type has this field, so that it was not renamed if it is absent. */
  void declare(FieldNode field) {
    for (int slot : field.slots) {
      declared.set(slot);
    }
  }

  public boolean hasFieldFor(int slot) {
    return held(slot) != Held.NOTHING || declared.get(slot) || insideNull.get(slot);
  }

  /** Whether a reader has to decode this field's value. */
  boolean wants(FieldNode field) {
    return field.takesValue() || skipped.wanted;
  }

  /** Where a reader writes a value before it calls {@link #end}. */
  ByteSink out() {
    return text;
  }

  /** Gives a field what was written since the last. That may be nothing if it takes no value. */
  void end(FieldNode field, Held what) {
    if (field.condition != 0 && what != Held.NESTED) {
      test(field);
    }
    if (field.isObject) {
      field.children.values().forEach(inner -> mark(inner, Held.UNREACHABLE));
      restUnreachable |= field.isRest;
    }
    fill(field, what);
  }

  private void test(FieldNode field) {
    for (long left = field.condition; left != 0; left &= left - 1) {
      boolean met = false;
      for (byte[] wanted : conditions.get(Long.numberOfTrailingZeros(left))) {
        met |= Arrays.equals(text.array(), valueStart, text.size(), wanted, 0, wanted.length);
      }
      conditionsMet |= met ? Long.lowestOneBit(left) : 0;
      conditionsFailed |= met ? 0 : Long.lowestOneBit(left);
    }
  }

  private void fill(FieldNode field, Held what) {
    // No object or list meets a condition, so its row would be left out silently.
    if (what != Held.NESTED || field.condition == 0) {
      found.add(field);
    }
    for (int slot : field.slots) {
      if (held(slot) == Held.NOTHING) {
        set(slot, what);
        paths[slot] = field.path;
      } else if (held[slot] != Held.REPEATED && held[slot] != Held.UNREACHABLE) {
        set(slot, Held.REPEATED);
        paths[slot] += "\" and \"" + field.path;
      }
    }
    if (what == Held.NULL) {
      conditionsFailed |= field.condition;
    } else if (field.slots.length == 0) {
      skipped.add(field, what, text.array(), valueStart, text.size());
    }
    hasPlaceholderMap |= field.isPlaceholder;
    if (field.unknown && unknown == null && (what != Held.NULL || rejectsNulls)) {
      unknown = field.path;
    }
    endValue();
  }

  /** As {@link #end}, for a value that has a place and no name. */
  void endAt(int slot, Held what) {
    set(slot, what);
    endValue();
  }

  private void endValue() {
    valueStart = text.size();
    if (valueStart > 2 * CopyReader.MAX_LINE_BYTES) {
      throw Target.tooLarge("row", Target.MAX_ROW_BYTES);
    }
  }

  private void set(int slot, Held what) {
    if (slot >= held.length) {
      int before = held.length;
      held = Arrays.copyOf(held, 2 * slot + 1);
      spans = Arrays.copyOf(spans, held.length);
      paths = Arrays.copyOf(paths, held.length);
      Arrays.fill(held, before, held.length, Held.NOTHING);
    }
    width = Math.max(width, slot + 1);
    held[slot] = what;
    spans[slot] = Spans.of(valueStart, text.size());
  }

  private void mark(FieldNode field, Held what) {
    for (int slot : field.slots) {
      set(slot, what);
    }
    if (what == Held.UNREACHABLE && field.condition == 0) {
      // It has an error of its own.
      found.add(field);
    }
    conditionsMet &= ~field.condition;
    conditionsFailed &= ~field.condition;
    restUnreachable = field.isRest ? what == Held.UNREACHABLE : restUnreachable;
    if (field.isObject) {
      field.children.values().forEach(inner -> mark(inner, what));
    }
  }

  /** Takes back what a field, and those inside it, were given. */
  void forget(FieldNode field) {
    mark(field, Held.NOTHING);
  }

  /** Notes that a field is an object, and says whether any field inside it is wanted. */
  public boolean enter(FieldNode field) {
    fill(field, Held.NESTED);
    return field.isObject;
  }

  public void putNull(FieldNode field) {
    found.addWithInside(field);
    fill(field, Held.NULL);
    if (field.isObject) {
      noteInsideNull(field);
    }
  }

  private void noteInsideNull(FieldNode field) {
    for (FieldNode inner : field.children.values()) {
      if (inner.places.length > 0) {
        inner.slots().forEach(insideNull::set);
      }
      noteInsideNull(inner);
    }
  }

  void put(FieldNode field, byte[] bytes, int from, int to, Held what) {
    if (wants(field)) {
      text.put(bytes, from, to - from);
    }
    end(field, what);
  }

  public void putText(FieldNode field, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    put(field, bytes, 0, bytes.length, Held.TEXT);
  }

  TimeSpelling spellingOf(FieldNode field) {
    return root.fillsKey(field) ? root.keyTimes : TimeSpelling.FULL;
  }

  void putLong(FieldNode field, long value) {
    text.putDecimal(value, 1);
    end(field, Held.NUMBER);
  }

  void putDouble(FieldNode field, double value) {
    putFloating(field, value, Math.ulp(value), Double.toString(value));
  }

  void putFloat(FieldNode field, float value) {
    putFloating(field, value, Math.ulp(value), Float.toString(value));
  }

  private void putFloating(FieldNode field, double value, double gap, String shortest) {
    if (gap <= 1 && Double.compare(value, (double) (long) value) == 0) {
      putLong(field, (long) value);
    } else {
      text.putText(shortest);
      end(field, Held.FLOAT);
    }
  }

  /** The digits are in two's complement, with the highest byte first. */
  void putDecimal(FieldNode field, byte[] unscaled, int length, int scale) {
    if (length > MAX_DECIMAL_BYTES || Math.abs((long) scale) > MAX_DECIMAL_SCALE) {
      throw Numerics.formatOverflow();
    }
    if (Debezium.isPlaceholder(unscaled, 0, length)) {
      put(field, unscaled, 0, length, Held.BYTES);
      return;
    }
    ValueText.decimal(unscaled, length, scale, text);
    end(field, Held.DECIMAL);
  }

  /** Adds what the map itself gives, once a reader has given all of a row. */
  public void complete() {
    if (root.outside.isEmpty()) {
      return;
    }
    boolean deleted = root.deletions != null && takeIfDeleted(root.deletions);
    root.outside.forEach(
        (field, node) -> {
          if (field.isComputed()) {
            putText(node, Objects.requireNonNullElse(field.constant(), String.valueOf(deleted)));
          }
        });
  }

  private boolean takeIfDeleted(Deletions deletions) {
    int operation = deletions.operation();
    if (held(operation).isNull() && isKept()) {
      throw invalid("the row has no field op, which $deleted needs");
    }
    byte[] delete = Deletions.DELETE.getBytes(UTF_8);
    boolean deleted =
        !held(operation).isNull()
            && Arrays.equals(bytes(), from(operation), to(operation), delete, 0, delete.length);
    for (int slot : deleted ? deletions.fromAfter() : List.<Integer>of()) {
      int before = deletions.width() + slot;
      held[slot] = held[before];
      spans[slot] = spans[before];
      paths[slot] = paths[before];
      insideNull.clear(slot);
    }
    if (width > deletions.width()) {
      Arrays.fill(held, deletions.width(), width, Held.NOTHING);
      width = deletions.width();
    }
    return deleted;
  }

  /** Whether the row meets the mapping's conditions. */
  public boolean isKept() {
    return Long.bitCount(conditionsMet) == conditions.size();
  }

  /** Throws if the row lacks a named field, unless a field that it has leaves it out. */
  void requireFields() {
    found.requireInRow(conditionsMet);
    requireOneReading();
    for (int slot : root.droppedSlots) {
      set(slot, Held.NULL);
    }
  }

  /**
   * As {@link #requireFields}. In a file it is enough that some other row has the field, unless
   * this row skips a value, which may be that field under another name.
   */
  public void requireFields(FoundFields.InFile file) {
    if (damage != null) {
      throw damage;
    }
    if (skipped.any) {
      found.requireInRow(conditionsMet);
    }
    found.addTo(file, conditionsMet);
    requireOneReading();
  }

  private void requireOneReading() {
    if (!isKept()) {
      return;
    }
    requireClearConditions();
    if (hasPlaceholderMap) {
      throw Debezium.placeholderRefusal();
    }
    if (restUnreachable) {
      throw invalid(
          "the map looks for the fields of " + rest + " inside an array or a plain value");
    }
    root.expected().require(this);
  }

  /** For a row that is kept: throws if it also has a value that would leave it out. */
  public void requireClearConditions() {
    if (conditionsFailed != 0) {
      throw invalid(
          "the field %s appears more than once, as in a group, and only some of its values meet where"
              .formatted(root.mapping.fields().get(Long.numberOfTrailingZeros(conditionsFailed))));
    }
  }

  FoundFields found() {
    return found;
  }

  public SkippedFields skipped() {
    return skipped;
  }

  /** The first field that no column takes, if that is an error. */
  public @Nullable String unknown() {
    return unknown;
  }

  /** One more than the highest slot that was filled. */
  public int width() {
    return width;
  }

  public Held held(int slot) {
    return slot < width ? held[slot] : Held.NOTHING;
  }

  public byte[] bytes() {
    return text.array();
  }

  public int from(int slot) {
    return Spans.from(spans[slot]);
  }

  public int to(int slot) {
    return Spans.to(spans[slot]);
  }

  /** Rewrites a value that is not NULL as SQL spells it for a column, or throws what is wrong. */
  public void restate(int slot, Kind column, @Nullable Epoch epoch) {
    if (Debezium.isPlaceholder(bytes(), from(slot), to(slot))) {
      throw Debezium.placeholderRefusal();
    }
    switch (held[slot]) {
      case TEXT, BARE, STRING, NUMBER -> {
        if (epoch != null && column.isTime() && isDebeziums && restateExtreme(slot)) {
          endAt(slot, Held.TEXT);
        } else if (epoch != null
            && column == Kind.DATE
            && held[slot] == Held.NUMBER
            && epoch.restateDays(bytes(), from(slot), to(slot), text)) {
          endAt(slot, Held.TEXT);
        } else if (epoch != null
            && column.isTime()
            && epoch.restate(bytes(), from(slot), to(slot), text)) {
          endAt(slot, Held.INSTANT);
          restate(slot, column, null);
        }
      }
      case INSTANT -> {
        // A column without a zone gets the time in UTC.
        if (column.isTime() && column != Kind.TIMESTAMPTZ && bytes()[to(slot) - 1] == 'Z') {
          spans[slot] = Spans.of(from(slot), to(slot) - 1);
        }
      }
      case FIX -> restateFix(slot, column, epoch);
      case DECIMAL -> dropZeroFraction(slot, column);
      case BYTES -> restateBytes(slot, column);
      case NESTED ->
          throw invalid(
              "a column takes one plain value, but the field holds an object or an array");
      case BROKEN_TEXT ->
          throw new WinnowException(
              ValueErrors.BAD_ENCODING, "the field has half of a surrogate pair");
      case REPEATED -> throw invalid("the field appears twice, as \"" + paths[slot] + "\"");
      case UNREACHABLE ->
          throw invalid("the map looks for the field inside an array or a plain value");
      case NOTHING, NULL, FLOAT -> {}
    }
  }

  private boolean restateExtreme(int slot) {
    Long count = Longs.tryParse(new String(bytes(), from(slot), to(slot) - from(slot), UTF_8));
    return count != null && ValueText.infinity(Debezium.extremeTime(count), text);
  }

  /** For a column of numbers: throws if a value in quotes may be Base64, or notes the doubt. */
  public void weighQuotes(int slot, Field column, long line) {
    if (held[slot] != Held.STRING || decimalStrings) {
      return;
    }
    if (isDebeziums && QuotedNumbers.mayBeBase64(bytes(), from(slot), to(slot))) {
      throw QuotedNumbers.refusal();
    }
    root.quotedNumbers.weigh(slot, column, bytes(), from(slot), to(slot), line);
  }

  /** What all rows so far have shown. */
  public QuotedNumbers quotedNumbers() {
    return root.quotedNumbers;
  }

  private void restateFix(int slot, Kind column, @Nullable Epoch epoch) {
    if (column == Kind.BYTEA) {
      restateBytes(slot, column);
      return;
    }
    if (!column.isTime()) {
      dropZeroFraction(slot, column);
      return;
    }
    held[slot] = Held.TEXT;
    if (FixFields.restateTime(bytes(), from(slot), to(slot), text)) {
      endAt(slot, Held.INSTANT);
    }
    restate(slot, column, epoch);
  }

  /** Makes 100.0 a value for a column of integers. */
  void dropZeroFraction(int slot, Kind column) {
    if (column.isInteger()) {
      int last = to(slot) - 1;
      while (last > from(slot) && bytes()[last] == '0') {
        last--;
      }
      if (last > from(slot) && bytes()[last] == '.') {
        spans[slot] = Spans.of(from(slot), last);
      }
    }
  }

  private void restateBytes(int slot, Kind column) {
    if (column == Kind.BYTEA || (column == Kind.UUID && to(slot) - from(slot) == UUID_BYTES)) {
      text.putText(column == Kind.BYTEA ? "\\x" : "");
      text.putText(HexFormat.of().formatHex(bytes(), from(slot), to(slot)));
      endAt(slot, Held.TEXT);
    } else if (!column.isText() && column != Kind.UUID) {
      throw invalid("the field holds bytes, which are no " + column.sqlName());
    }
  }

  static WinnowException invalid(String problem) {
    return new WinnowException(SqlState.INVALID_TEXT, problem);
  }
}

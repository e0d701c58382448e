package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.door.message.FieldValues.Held;

/** The values of one row that no column takes. */
public final class SkippedFields {
  /** A plain value, and whether its format gives it as a number. */
  public record Value(String path, String text, boolean isNumber) {}

  private final List<Value> values = new ArrayList<>();

  /** Whether readers decode such values, which they otherwise pass over. */
  boolean wanted;

  /** Whether the row has one that not even a condition uses. */
  boolean any;

  /** The first of those that lies, at any depth, where columns look for their fields. */
  @Nullable String firstInRest;

  /** The first that a column of its name would have taken. */
  @Nullable String firstLikeColumn;

  /** Says whether the next rows are to have {@link #values}. */
  public void collect(boolean all) {
    wanted = all;
  }

  public List<Value> values() {
    return List.copyOf(values);
  }

  void clear() {
    values.clear();
    any = false;
    firstInRest = null;
    firstLikeColumn = null;
  }

  void add(FieldNode field, Held what, byte[] text, int from, int to) {
    boolean plain = what != Held.NESTED;
    if (wanted && plain && what != Held.BYTES) {
      values.add(new Value(field.path, new String(text, from, to - from, UTF_8), what.isNumber()));
    }
    if (plain ? field.condition == 0 : !field.isObject) {
      any = true;
      if (firstInRest == null && field.depthInRest > 0) {
        firstInRest = field.path;
      }
      if (firstLikeColumn == null && field.depthInRest == 1 && plain && !field.namesColumn) {
        firstLikeColumn = field.path;
      }
    }
  }
}

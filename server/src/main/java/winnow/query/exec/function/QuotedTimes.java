package winnow.query.exec.function;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ArrayText;

/**
 * Finds the quoted constants that typing reads as {@code timestamptz}, or as an array of them. They
 * go by identity, since equal strings of one query may get different types.
 */
public final class QuotedTimes {
  private static final ScopedValue<QuotedTimes> CURRENT = ScopedValue.newInstance();

  private final Set<String> times = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<@Nullable String, String> arraysByElement = new IdentityHashMap<>();

  private QuotedTimes() {}

  /** The very strings that this work on a query gives such a type. */
  public static Set<String> during(Runnable typing) {
    QuotedTimes found = new QuotedTimes();
    ScopedValue.where(CURRENT, found).run(typing);
    return found.times;
  }

  /** The elements of a quoted array. */
  public static List<@Nullable String> elements(String array) {
    List<@Nullable String> elements = ArrayText.elements(array);
    if (CURRENT.isBound()) {
      elements.forEach(element -> CURRENT.get().arraysByElement.put(element, array));
    }
    return elements;
  }

  static void note(String time) {
    if (CURRENT.isBound()) {
      QuotedTimes found = CURRENT.get();
      found.times.add(found.arraysByElement.getOrDefault(time, time));
    }
  }
}

package winnow.tools.trailer;

import java.util.Arrays;

/** How the values of a column have looked so far, in all files of a load. */
final class SeenColumn {
  /** From so many values on, what none of them does is unusual even for free text. */
  static final int MANY = 20;

  /** A random key of this length can lack digits, or letters, by chance. */
  private static final int RANDOM_KEY_BYTES = 8;

  private final long[] byTraits = new long[SeenValue.TRAIT_SETS];
  private long filled;
  private int shortest = Integer.MAX_VALUE;
  private int longest;
  private double firstNumber = Double.NaN;
  private double lastNumber = Double.NaN;
  private long smallSteps;
  private int prefix;
  private boolean prefixesDiffer;

  /** One that so many rows have lacked. */
  static SeenColumn emptyIn(long rows) {
    SeenColumn column = new SeenColumn();
    column.byTraits[0] = rows;
    return column;
  }

  void add(SeenValue value) {
    byTraits[value.traits()]++;
    if (!value.isEmpty()) {
      smallSteps += Math.abs(value.number() - lastNumber) <= 1 ? 1 : 0;
      firstNumber = filled == 0 ? value.number() : firstNumber;
      lastNumber = value.number();
      shortest = Math.min(shortest, value.length());
      longest = Math.max(longest, value.length());
      filled++;
      if (!prefixesDiffer) {
        int next = value.prefixHash();
        prefixesDiffer = filled > 1 && next != prefix;
        prefix = next;
      }
    }
  }

  /** Whether none of some later values would be new. */
  boolean knowsAll(SeenColumn later) {
    for (int traits = 0; traits < byTraits.length; traits++) {
      if (byTraits[traits] == 0 && later.byTraits[traits] > 0) {
        return false;
      }
    }
    return later.shortest >= shortest - 1 && later.longest <= longest + 1;
  }

  /** Adds later values, all of which it knows. */
  void addAll(SeenColumn later) {
    Arrays.setAll(byTraits, traits -> byTraits[traits] + later.byTraits[traits]);
    if (later.filled > 0) {
      smallSteps += later.smallSteps + (Math.abs(later.firstNumber - lastNumber) <= 1 ? 1 : 0);
      lastNumber = later.lastNumber;
      shortest = Math.min(shortest, later.shortest);
      longest = Math.max(longest, later.longest);
      filled += later.filled;
      prefixesDiffer |= later.prefixesDiffer || later.prefix != prefix;
    }
  }

  /** A quick test that nearly all of a large file's values fail. */
  boolean isNew(SeenValue value) {
    return byTraits[value.traits()] == 0 || (!value.isEmpty() && hasOtherLength(value));
  }

  /** Whether its numbers mostly stay the same from row to row, or count by one. */
  boolean isSteady() {
    return filled < 2 || 2 * smallSteps >= filled;
  }

  /** Whether no more than this share of the rows are empty here. */
  boolean isFilled(double share) {
    return filled > 0 && byTraits[0] <= share * (filled + byTraits[0]);
  }

  /** Whether it has a trait, or lacks it, like no more than this share of the values. */
  boolean differsIn(int trait, SeenValue value, double share) {
    long alike = 0;
    for (int traits = 1; traits < byTraits.length; traits++) {
      alike += (traits & trait) == (value.traits() & trait) ? byTraits[traits] : 0;
    }
    return !value.isEmpty() && filled > 0 && alike <= share * filled;
  }

  /** As {@code END} among {@code T1} and {@code T2}, or 99999 among 1 and 2. */
  boolean isOtherKind(SeenValue value, double share) {
    if (value.has(SeenValue.FILLER) && value.text().contains("9")) {
      return differsIn(SeenValue.FILLER, value, share);
    }
    boolean mayBeRandom =
        shortest == longest && value.length() == longest && longest >= RANDOM_KEY_BYTES;
    return !mayBeRandom
        && (differsIn(SeenValue.LETTER, value, share)
            || (!value.has(SeenValue.DIGIT) && differsIn(SeenValue.DIGIT, value, share)));
  }

  /** Whether all but this share of the values have digits, and no space. */
  boolean hasOnlyCodes(double share) {
    long others = 0;
    for (int traits = 1; traits < byTraits.length; traits++) {
      others +=
          (traits & (SeenValue.DIGIT | SeenValue.SPACE)) == SeenValue.DIGIT ? 0 : byTraits[traits];
    }
    return filled > 0 && others <= share * filled;
  }

  /** As {@code QXKPZM} among {@code 7HG2KD} and {@code B93MXA}. */
  boolean couldBeRandomCode(SeenValue value) {
    return prefixesDiffer && shortest == longest && value.length() == longest;
  }

  /** As {@code END} among {@code rent} and {@code food}: in any trait, or in its length. */
  boolean isOtherForm(SeenValue value, double share) {
    for (int trait = 1; trait < SeenValue.TRAIT_SETS; trait *= 2) {
      if (differsIn(trait, value, share)) {
        return true;
      }
    }
    boolean lengthTells =
        (shortest == longest && filled > 1) || filled >= MANY || value.has(SeenValue.DIGIT);
    return filled > 0 && !value.isEmpty() && lengthTells && hasOtherLength(value);
  }

  /** As {@code Z3} after {@code T1} and {@code T2}. */
  boolean hasOtherPrefix(SeenValue value) {
    return filled > 1
        && !prefixesDiffer
        && value.has(SeenValue.LETTER)
        && value.prefixHash() != prefix;
  }

  /** A counter grows by one digit at a time. */
  private boolean hasOtherLength(SeenValue value) {
    return value.length() < shortest - 1 || value.length() > longest + 1;
  }
}

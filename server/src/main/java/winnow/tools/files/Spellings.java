package winnow.tools.files;

/**
 * Watches how the files of a load write one column's numbers, since 007 and 7 may be different
 * identifiers that a number's column would make the same. Safe from any thread.
 */
final class Spellings {
  private final boolean key;
  private final boolean guessed;

  /** Two spellings of one number differ in length, and the longer has leading zeros. */
  private volatile int fewestDigits = Integer.MAX_VALUE;

  private volatile int mostPaddedDigits;

  /** A column is {@code guessed} if only the first rows of a file made it a number's. */
  Spellings(boolean key, boolean guessed) {
    this.key = key;
    this.guessed = guessed;
  }

  void require(String value) {
    if (accepts(value.strip()) && !(key && guessed && !value.matches(TableProposal.WHOLE))) {
      return;
    }
    throw guessed
        ? Problems.of(
            "\""
                + value
                + "\" would not be kept as it is written: the first rows made this a column of numbers",
            "Drop the table, and make it with this column as text.")
        : Problems.of(
            "\""
                + value
                + "\" is among keys with and without leading zeros, so different keys could become one",
            "Use a text column, or write all keys alike.");
  }

  /** Notes a number without blanks around it, unless it may be confused with another. */
  boolean accepts(CharSequence value) {
    if (!key && !guessed) {
      return true;
    }
    int first = !value.isEmpty() && (value.charAt(0) == '-' || value.charAt(0) == '+') ? 1 : 0;
    int digits = 0;
    for (int at = first; at < value.length() && value.charAt(at) != '.'; at++) {
      digits++;
    }
    boolean padded =
        digits > 1 && value.charAt(first) == '0' && Character.isDigit(value.charAt(first + 1));
    if (guessed) {
      return !padded;
    }
    return digits == 0
        || (digits >= fewestDigits && (!padded || digits <= mostPaddedDigits))
        || note(digits, padded);
  }

  private synchronized boolean note(int digits, boolean padded) {
    int fewest = Math.min(fewestDigits, digits);
    int most = Math.max(mostPaddedDigits, padded ? digits : 0);
    if (most > fewest) {
      return false;
    }
    fewestDigits = fewest;
    mostPaddedDigits = most;
    return true;
  }
}

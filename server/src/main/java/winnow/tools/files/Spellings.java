package winnow.tools.files;

import winnow.base.row.Type;

/**
 * The ways of writing a number that a column takes, since 007 and 7 may be different identifiers
 * that a number's column would make the same. Each value is judged by itself, because its twin may
 * come in another load.
 */
enum Spellings {
  ANY,

  /** In a key of whole numbers: no leading zero, plus sign or exponent. */
  WHOLE_KEY,

  /** In a key of other numbers: no leading zero or plus sign. */
  KEY,

  /** Only the first rows of a file made it a number's column: no leading zero. */
  GUESSED,

  /** The same for a key: only as it will be shown. */
  GUESSED_KEY;

  static Spellings of(Type type, boolean key, boolean guessed, Reading reading) {
    if (guessed) {
      return key ? GUESSED_KEY : GUESSED;
    }
    return !key || reading.keysAreNumbers ? ANY : type.kind().isInteger() ? WHOLE_KEY : KEY;
  }

  void require(String value) {
    if (this == GUESSED_KEY ? value.matches(TableProposal.WHOLE) : accepts(value.strip())) {
      return;
    }
    throw this == GUESSED || this == GUESSED_KEY
        ? Problems.of(
            "\""
                + value
                + "\" would not be kept as it is written: the first rows made this a column of numbers",
            "Drop the table, and make it with this column as text.")
        : Problems.of(
            "\""
                + value
                + "\" is a key with leading zeros, a plus sign or an exponent, so different keys could become one",
            "Use a text column. If 007 and 7 are the same key, say --keys-are-numbers.");
  }

  /** For a number without blanks around it. */
  boolean accepts(CharSequence value) {
    if (this == ANY || value.isEmpty()) {
      return true;
    }
    int first = "-+\u2212".indexOf(value.charAt(0)) >= 0 ? 1 : 0;
    if (first + 1 < value.length()
        && value.charAt(first) == '0'
        && Character.isDigit(value.charAt(first + 1))) {
      return false;
    }
    for (int at = 1; this == WHOLE_KEY && at < value.length(); at++) {
      if (value.charAt(at) == 'e' || value.charAt(at) == 'E') {
        return false;
      }
    }
    return this == GUESSED || value.charAt(0) != '+';
  }
}

package winnow.tools.files;

import winnow.tools.client.Problems;

/**
 * The ways of writing a number that a column takes. If only a file's first rows made it a column of
 * numbers, a later 007 may show that it holds identifiers.
 */
enum Spellings {
  ANY,

  /** No leading zero. */
  GUESSED,

  /** In a key: only as it will be shown. */
  GUESSED_KEY;

  static Spellings of(boolean key, boolean guessed) {
    return !guessed ? ANY : key ? GUESSED_KEY : GUESSED;
  }

  void require(String value) {
    if (!(this == GUESSED_KEY ? value.matches(TableProposal.WHOLE) : accepts(value.strip()))) {
      throw Problems.of(
          "\""
              + value
              + "\" would not be kept as it is written: the first rows made this a column of numbers",
          "Create the table yourself, with this column as text, and load the file into it.");
    }
  }

  /** For a number without blanks around it. */
  boolean accepts(CharSequence value) {
    if (this == ANY || value.isEmpty()) {
      return true;
    }
    int first = "-+\u2212".indexOf(value.charAt(0)) >= 0 ? 1 : 0;
    return first + 1 >= value.length()
        || value.charAt(first) != '0'
        || !Character.isDigit(value.charAt(first + 1));
  }
}

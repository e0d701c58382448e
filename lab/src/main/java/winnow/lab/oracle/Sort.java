package winnow.lab.oracle;

/** The families of types that generated expressions have. Templates name each by its letter. */
enum Sort {
  INTEGER('I'),
  NUMERIC('N'),
  FLOAT('F'),
  TEXT('T'),
  BOOLEAN('B'),
  DATE('D'),
  TIMESTAMP('S'),
  INSTANT('Z'),
  INTERVAL('V');

  private final char letter;

  Sort(char letter) {
    this.letter = letter;
  }

  static Sort of(char letter) {
    for (Sort sort : values()) {
      if (sort.letter == letter) {
        return sort;
      }
    }
    throw new IllegalArgumentException("no sort has the letter " + letter);
  }

  char letter() {
    return letter;
  }
}

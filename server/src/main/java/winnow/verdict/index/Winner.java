package winnow.verdict.index;

/** The number and the row id of the row that won a key, and the key's version if it has one. */
public record Winner(long seq, long extent, int offset, long version) {
  public Winner(long seq, long extent, int offset) {
    this(seq, extent, offset, 0);
  }
}

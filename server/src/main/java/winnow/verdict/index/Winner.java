package winnow.verdict.index;

/** The number and the row id of the row that won a key. */
public record Winner(long seq, long extent, int offset) {}

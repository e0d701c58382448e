package winnow.verdict.index;

/** How many of an index's winners are numbered below {@code endSeq}, and how many a test picked. */
public record KeyCount(long endSeq, long read, long picked) {
  public static final KeyCount NONE = new KeyCount(0, 0, 0);

  /** See {@link KeyIndex#countMore}. */
  KeyCount advance(KeyLog log, long untilSeq, KeyTest test) {
    KeyCursor at = new KeyCursor(log);
    long moreRead = 0;
    long morePicked = 0;
    for (at.seek(endSeq); at.next() && at.seq() < untilSeq; ) {
      if (at.seq() >= endSeq) {
        morePicked += test.test(at.table, at.key, at.keyLength) ? 1 : 0;
        if (++moreRead == StretchBuilder.MAX_SCANNED_RECORDS) {
          return new KeyCount(at.seq() + 1, read + moreRead, picked + morePicked);
        }
      }
    }
    return new KeyCount(untilSeq, read + moreRead, picked + morePicked);
  }
}

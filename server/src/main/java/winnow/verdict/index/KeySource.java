package winnow.verdict.index;

import winnow.cluster.ledger.Bookmark;

/** The history whose rows an index judges. Safe from any thread. */
public interface KeySource {
  /** For an index whose caller numbers the rows itself, and never takes any back. */
  KeySource FIXED =
      new KeySource() {
        @Override
        public Bookmark latest() {
          return Bookmark.NONE;
        }

        @Override
        public boolean has(Bookmark source, long judged) {
          return true;
        }
      };

  /** An entry by which every row that the index has been given was numbered. */
  Bookmark latest();

  /** Whether a checkpoint's rows, those numbered below {@code judged}, are this history's. */
  boolean has(Bookmark source, long judged);
}

package winnow.verdict.shard;

import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.KeySource;

/**
 * Ties a shard's checkpoints to the ledger's history. A shard judges only rounds applied here.
 *
 * @param rewoundAt that of the ledger's barriers when the index was opened
 */
record LedgerSource(Ledger ledger, long rewoundAt) implements KeySource {
  @Override
  public Bookmark latest() {
    LedgerState state = ledger.state();
    return state.barriers().rewoundAt() == rewoundAt
        ? ledger.bookmark(state.index())
        : Bookmark.NONE;
  }

  /** An older checkpoint has no bookmark, and only its position can give it away. */
  @Override
  public boolean has(Bookmark source, long judged) {
    return ledger.includes(source)
        && (rewoundAt == 0 || source.index() >= rewoundAt)
        && judged <= ledger.state().order().sealed();
  }
}

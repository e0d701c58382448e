package winnow.verdict.shard;

import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Ledger;
import winnow.verdict.index.KeySource;

/** Ties a shard's checkpoints to the ledger's history. A shard judges only rounds applied here. */
record LedgerSource(Ledger ledger) implements KeySource {
  @Override
  public Bookmark latest() {
    return ledger.bookmark(ledger.state().index());
  }

  /** An older checkpoint has no bookmark, and only its position can give it away. */
  @Override
  public boolean has(Bookmark source, long judged) {
    return ledger.includes(source) && judged <= ledger.state().order().sealed();
  }
}

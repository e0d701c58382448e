package winnow.judge;

import java.util.List;
import winnow.index.HashRange;
import winnow.index.Piece;
import winnow.index.Stretch;
import winnow.judge.Messages.Span;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;
import winnow.store.Store;

/** Reads keys or fingerprints from the raw rows, whichever the design's shards take. */
record RivalReader(Store store) {
  List<List<Piece>> split(
      LedgerState state, Round.Slice slice, int first, int end, List<Integer> key, Layout layout) {
    return Design.CHOSEN == Design.FINGERPRINTS
        ? new FingerprintReader(store).split(state, slice, first, end, key, layout)
        : new KeyReader(store).split(state, slice, first, end, key, layout);
  }

  Stretch read(LedgerState state, Span span, HashRange range, long maxBytes) {
    return Design.CHOSEN == Design.FINGERPRINTS
        ? new FingerprintReader(store).read(state, span, range, maxBytes)
        : new KeyReader(store).read(state, span, range, maxBytes);
  }
}

package winnow.lab.index;

import java.util.function.LongConsumer;
import winnow.index.PackedKeys;
import winnow.index.Piece;
import winnow.index.Trial;

/** One of the designs that the key index was chosen over. */
record TrialContender(Trial trial, boolean packs) implements Contender {
  @Override
  public void judge(Piece piece, LongConsumer losers) {
    trial.judge(
        packs
            ? new Piece(
                piece.table(),
                piece.extent(),
                piece.seqBase(),
                piece.offsets(),
                PackedKeys.of(piece.keys()))
            : piece,
        losers);
  }

  @Override
  public void settle() {
    trial.sync();
  }

  @Override
  public void close() {
    trial.close();
  }
}

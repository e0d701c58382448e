package winnow.tools.files;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import winnow.base.row.Field;

/** A file's rows, restated for a table. */
public interface PieceSource {
  /** The columns that a piece has values for, in its order. */
  List<Field> fields();

  /** Hands on all rows, in pieces of a little more than this size. */
  void forEachPiece(int bytes, Consumer<Piece> receiver) throws IOException, SQLException;

  /** How much has been read, from 0 to 1. */
  double progress();
}

package winnow.tools.files;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.door.message.FieldNode;

/** Records that are made from others, and pass on all that a subclass does not change. */
abstract class ChangedRecords implements Records {
  final Records source;

  ChangedRecords(Records source) {
    this.source = source;
  }

  @Override
  public List<String> names() {
    return source.names();
  }

  @Override
  public List<String> unusedNames() {
    return source.unusedNames();
  }

  @Override
  public @Nullable Type type(int column) {
    return source.type(column);
  }

  @Override
  public boolean hintsAtDecimalComma() {
    return source.hintsAtDecimalComma();
  }

  @Override
  public boolean isDelimited() {
    return source.isDelimited();
  }

  @Override
  public void requireWholeEnd(char decimalMark) {
    source.requireWholeEnd(decimalMark);
  }

  @Override
  public @Nullable FieldNode root() {
    return source.root();
  }

  @Override
  public boolean hasOnlyRows() {
    return source.hasOnlyRows();
  }

  @Override
  public List<String> path(int cell) {
    return source.path(cell);
  }

  @Override
  public long leftOut() {
    return source.leftOut();
  }

  @Override
  public double progress() {
    return source.progress();
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}

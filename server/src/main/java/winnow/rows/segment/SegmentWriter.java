package winnow.rows.segment;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskFile;
import winnow.base.row.SeqMap;
import winnow.base.row.Type;

/** Turns a finished extent into a segment file. */
public final class SegmentWriter {
  private SegmentWriter() {}

  /**
   * Writes the source's first rows to an empty file, which the caller syncs and closes. Equal rows
   * give equal bytes, except that blocks of long values follow those of a log, which are the same
   * on every holder. It reads one column at a time, and needs about 16 MB at most, a byte a row,
   * and three times the widest value.
   *
   * @param types of the table's columns, which decide what gets {@link Totals}
   * @param key positions of the table's key columns
   * @return the file's checksum
   */
  public static long write(
      Rows source,
      int rows,
      List<Type> types,
      List<Integer> key,
      SeqMap seqs,
      RoaringBitmap losers,
      DiskFile file) {
    if (rows < 1 || rows > source.rows() || rows != seqs.rows()) {
      throw new IllegalArgumentException(
          rows + " rows asked, " + source.rows() + " held and " + seqs.rows() + " numbered");
    }
    ChunkWriter out = new ChunkWriter(file);
    ColumnWriter.Role ofKey =
        key.size() == 1 ? ColumnWriter.Role.WHOLE_KEY : ColumnWriter.Role.KEY_PART;
    List<Chunk> columns =
        ColumnWriter.writeAll(
            source, rows, column -> key.contains(column) ? ofKey : ColumnWriter.Role.OTHER, out);
    out.flush();
    Columns written = new Columns(new ChunkReader(file), columns, rows);
    Chunk totals = TotalsWriter.write(written, types, key, losers.toArray(), out);
    return SegmentFormat.finish(out, rows, columns, totals, seqs, losers);
  }
}

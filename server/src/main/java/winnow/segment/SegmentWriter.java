package winnow.segment;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.host.DiskFile;
import winnow.row.SeqMap;

/** Turns a finished extent into a segment file. */
public final class SegmentWriter {
  private SegmentWriter() {}

  /**
   * Writes the source's first rows to an empty file, which the caller syncs and closes. Equal rows
   * give equal bytes, however the source holds them. It reads one column at a time, and needs about
   * 16 MB at most, and a byte a row.
   *
   * @param key positions of the table's key columns
   * @return the file's checksum
   */
  public static long write(
      Rows source, int rows, List<Integer> key, SeqMap seqs, RoaringBitmap losers, DiskFile file) {
    if (rows < 1 || rows > source.rows() || rows != seqs.rows()) {
      throw new IllegalArgumentException(
          rows + " rows asked, " + source.rows() + " held and " + seqs.rows() + " numbered");
    }
    ChunkWriter out = new ChunkWriter(file);
    LongEncoder longs = new LongEncoder();
    BytesEncoder bytes = new BytesEncoder(longs);
    List<Chunk> columns = new ArrayList<>();
    for (int column = 0; column < source.columnCount(); column++) {
      ColumnWriter.Role role = ColumnWriter.Role.OTHER;
      if (key.contains(column)) {
        role = key.size() == 1 ? ColumnWriter.Role.WHOLE_KEY : ColumnWriter.Role.KEY_PART;
      }
      columns.add(new ColumnWriter(source, column, rows, role, out, longs, bytes).write());
    }
    return SegmentFormat.finish(out, rows, columns, seqs, losers);
  }
}

package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import winnow.base.host.DiskFile;
import winnow.base.row.WinnowException;

/**
 * Reads blocks that a log cannot find, since a header before them is damaged. Holders store the
 * same bytes, so whoever has the blocks before one knows where it starts. Nothing searches for a
 * header, which could find one inside a value.
 */
record LogSalvage(DiskFile file, long extent) {
  /**
   * Checked blocks from the one that starts at {@code position} with row {@code from}, up to row
   * {@code to}, about {@code maxBytes}, or the next damage. There is one at least.
   */
  List<byte[]> blocks(long position, int from, int to, int maxBytes) {
    List<byte[]> blocks = new ArrayList<>();
    long bytes = 0;
    try {
      for (int row = from; row < to && bytes < maxBytes; ) {
        LogBlock block = blockAt(position + bytes, row);
        blocks.add(block.bytes());
        bytes += block.size();
        row = block.endRow();
      }
    } catch (WinnowException | UncheckedIOException damage) {
      if (blocks.isEmpty()) {
        throw damage;
      }
    }
    return blocks;
  }

  private LogBlock blockAt(long position, int firstRow) {
    int headerBytes = new LogBlock(read(position, LogBlock.FIXED_BYTES), 0).claimedHeaderBytes();
    LogBlock header = new LogBlock(read(position, headerBytes), 0);
    if (!header.hasSoundHeader(extent, headerBytes) || header.firstRow() != firstRow) {
      throw LogBlock.damaged(extent);
    }
    return LogBlock.checked(extent, read(position, header.size()));
  }

  private byte[] read(long position, int length) {
    if (length < 0 || length > file.size() - position) {
      throw LogBlock.damaged(extent);
    }
    byte[] bytes = new byte[length];
    file.read(position, bytes, 0, length);
    return bytes;
  }
}

package winnow.lab.index;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import winnow.lab.cluster.Pause;
import winnow.verdict.index.KeyPiece;

/**
 * RocksDB as a key index: a batched read and a batched write for each piece, and no write-ahead
 * log. A quarter of the memory is write buffers, and the rest caches filters, indexes and blocks.
 */
final class RocksContender implements Contender {
  private static final int FILTER_BITS_PER_KEY = 10;

  private final LRUCache cache;
  private final BloomFilter filter;
  private final Options options;
  private final WriteOptions writing;
  private final RocksDB database;

  RocksContender(Path folder, long memoryBytes) throws RocksDBException {
    RocksDB.loadLibrary();
    cache = new LRUCache(memoryBytes * 3 / 4, 0, false, 0.9);
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(memoryBytes / 8)
            .setMaxWriteBufferNumber(2)
            .setMaxBackgroundJobs(4)
            .setMemtablePrefixBloomSizeRatio(0.05)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
                    .setCacheIndexAndFilterBlocks(true)
                    .setCacheIndexAndFilterBlocksWithHighPriority(true)
                    .setPinTopLevelIndexAndFilter(true)
                    .setPinL0FilterAndIndexBlocksInCache(true));
    writing = new WriteOptions().setDisableWAL(true);
    database = RocksDB.open(options, folder.toString());
  }

  @Override
  public void judge(KeyPiece piece, LongConsumer losers) throws RocksDBException {
    List<byte[]> keys = new ArrayList<>(piece.rows());
    for (int row = 0; row < piece.rows(); row++) {
      keys.add(piece.keys().copy(row));
    }
    List<byte[]> held = database.multiGetAsList(keys);
    Set<ByteBuffer> added = HashSet.newHashSet(keys.size());
    ByteBuffer winner = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
    try (WriteBatch batch = new WriteBatch()) {
      for (int row = 0; row < piece.rows(); row++) {
        if (held.get(row) == null && added.add(ByteBuffer.wrap(keys.get(row)))) {
          winner
              .clear()
              .putLong(piece.seq(row))
              .putLong(piece.extent())
              .putInt(piece.offsets()[row]);
          batch.put(keys.get(row), winner.array());
        } else {
          losers.accept(piece.seq(row));
        }
      }
      database.write(writing, batch);
    }
  }

  @Override
  public void settle() throws RocksDBException {
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      database.flush(flush);
    }
    while (database.getLongProperty("rocksdb.compaction-pending") > 0
        || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      Pause.millis(20);
    }
  }

  @Override
  public void close() {
    database.close();
    writing.close();
    options.close();
    filter.close();
    cache.close();
  }
}

package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.host.Chore;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message.Lane;
import winnow.base.host.Request;
import winnow.base.host.Shortage;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;

/** Copies logs and segments between nodes. The node that needs one pulls it. */
public final class Transfers {
  private static final int PART_BYTES = 256 << 10;
  private static final int SECTOR_BYTES = 4 << 10;
  private static final int CHUNK_BYTES = 4 * PART_BYTES;

  /** A small file is mostly two waits for the disk, which several files can share. */
  private static final int LOOPS = 4;

  /**
   * Asks for a segment's bytes from a position, or for a log's blocks in a range of rows.
   *
   * @param logBytes the size of the log's blocks before that range
   */
  public record Pull(FileId file, long from, long to, long logBytes) implements Request<Chunk> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  /**
   * Part of a file.
   *
   * @param end the segment's size, or the row at which the pull was to end
   * @param busy whether feeds are waiting for the sender
   */
  public record Chunk(List<byte[]> parts, long end, boolean busy) {}

  private final Host host;
  private final Ledger ledger;
  private final List<Loop> loops;
  private final ExtentFiles extentFiles;
  private final LogOrigins origins;
  private final DiskHealth health;
  private final StubbedLogs stubbed;

  private Transfers(
      Host host, Ledger ledger, ExtentFiles extentFiles, LogOrigins origins, DiskHealth health) {
    this.host = host;
    this.ledger = ledger;
    this.loops = IntStream.range(0, LOOPS).mapToObj(i -> host.loop("transfer-" + i)).toList();
    this.extentFiles = extentFiles;
    this.origins = origins;
    this.health = health;
    this.stubbed = new StubbedLogs(extentFiles, health);
  }

  static Transfers start(
      Host host, Ledger ledger, ExtentFiles extentFiles, LogOrigins origins, DiskHealth health) {
    Transfers transfers = new Transfers(host, ledger, extentFiles, origins, health);
    host.network()
        .serve(
            Pull.class,
            host.loop("lend"),
            (_, pull) -> CompletableFuture.completedFuture(transfers.lend(pull)));
    return transfers;
  }

  /**
   * Fetches a file, checks all of it, and durably installs it.
   *
   * @param rows how many rows of a log are needed
   * @param sources tried in turn; this node may be one
   */
  public CompletableFuture<Boolean> fetch(
      FileId file, int rows, List<Integer> sources, Throttle throttle) {
    return start(new Download.Order(file, rows, sources, throttle, useOf(file), false));
  }

  /** The same for a segment that has just been built, at full speed. */
  public CompletableFuture<Boolean> adopt(FileId segment, int builder, Use use) {
    return start(
        new Download.Order(segment, 0, List.of(builder), new Throttle(Long.MAX_VALUE), use, false));
  }

  /**
   * Fetches every source's copy of a segment, and installs the one of which most can be read,
   * marked as damaged. It fails if a source cannot say what it has.
   */
  public CompletableFuture<Boolean> salvage(FileId segment, List<Integer> sources, Throttle rate) {
    return start(new Download.Order(segment, 0, sources, rate, useOf(segment), true));
  }

  private Use useOf(FileId file) {
    return extentFiles.has(file) ? Use.REWRITE : Use.COPY;
  }

  private CompletableFuture<Boolean> start(Download.Order order) {
    return new Download(host, ledger, loopOf(order.file()), extentFiles, origins, health, order)
        .start();
  }

  /**
   * Makes a log again, if a segment here has its rows, and says whether one had. See {@link Thaw}.
   */
  public CompletableFuture<Boolean> thaw(FileId log, SeqMap seqs) {
    return loopOf(log)
        .submit(() -> new Thaw(extentFiles, origins, health, stubbed).remake(log, seqs));
  }

  /** The stub by which a finished extent can be frozen, if {@link #thaw} found only a stub. */
  public CompletableFuture<Optional<FileId>> stubFor(Extent extent) {
    return loopOf(FileId.log(extent.table(), extent.id()))
        .submit(() -> Optional.ofNullable(stubbed.exactStub(extent)));
  }

  StubbedLogs stubbed() {
    return stubbed;
  }

  /** One file is always installed by the same loop. */
  private Loop loopOf(FileId file) {
    return loops.get(Math.floorMod(Long.hashCode(file.extent() * 0x9E3779B97F4A7C15L), LOOPS));
  }

  private List<byte[]> blocksFor(Pull pull) {
    int from = (int) pull.from();
    int to = (int) pull.to();
    try (SharedFile.Lease lease = extentFiles.lease(pull.file())) {
      return lease.log().blocks(from, to, CHUNK_BYTES);
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.DATA_CORRUPTED) || !extentFiles.has(pull.file())) {
        throw failure;
      }
    }
    try (DiskFile file = host.disk().open(pull.file().path())) {
      return new LogSalvage(file, pull.file().extent())
          .blocks(pull.logBytes(), from, to, CHUNK_BYTES);
    }
  }

  private Chunk lend(Pull pull) {
    if (!pull.file().segment()) {
      return new Chunk(Chore.briefly(() -> blocksFor(pull)), pull.to(), health.delaysFeeds());
    }
    if (!host.disk().exists(pull.file().path())) {
      throw ExtentFiles.lacks(pull.file());
    }
    try (DiskFile file = host.disk().open(pull.file().path())) {
      long size = file.size();
      List<byte[]> parts = new ArrayList<>();
      for (long at = pull.from();
          at < Math.min(size, pull.from() + CHUNK_BYTES);
          at += PART_BYTES) {
        byte[] part = new byte[(int) Math.min(PART_BYTES, size - at)];
        readAroundBadSectors(file, at, part);
        parts.add(part);
      }
      return new Chunk(parts, size, health.delaysFeeds());
    }
  }

  /**
   * Leaves zeros for them. The receiver's check finds those, and only {@link #salvage} keeps such a
   * copy. If nothing can be read, the fault may be the whole disk's, and may pass.
   */
  private static void readAroundBadSectors(DiskFile file, long at, byte[] part) {
    try {
      file.read(at, part, 0, part.length);
    } catch (UncheckedIOException failure) {
      boolean some = false;
      for (int from = 0; from < part.length && !Shortage.caused(failure); from += SECTOR_BYTES) {
        try {
          file.read(at + from, part, from, Math.min(SECTOR_BYTES, part.length - from));
          some = true;
        } catch (UncheckedIOException bad) {
          if (Shortage.caused(bad)) {
            throw bad;
          }
        }
      }
      if (!some) {
        throw failure;
      }
    }
  }
}

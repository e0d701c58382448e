package winnow.cluster.time;

import com.google.common.primitives.Longs;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/**
 * A node's files of {@link StampPage}s. {@code timeline/stamps} begins with page 0, and {@code
 * timeline/stamps-N} with page N. Each has up to 1,024 pages, so that old ones can be deleted.
 * Below level 3 the first file takes all. For one loop.
 */
final class StampFiles {
  static final String FOLDER = "timeline";
  private static final String FIRST = "stamps";
  private static final long PAGES_PER_FILE = 1024;

  private final Disk disk;

  StampFiles(Disk disk) {
    this.disk = disk;
  }

  /** Null if no file has a sound and wanted page of that number. */
  @Nullable StampPage read(long cluster, long number, Predicate<StampPage> wanted) {
    return read(cluster, number, wanted, disk::open);
  }

  /** The same, past the page cache. */
  @Nullable StampPage readUncached(long cluster, long number, Predicate<StampPage> wanted) {
    return read(cluster, number, wanted, disk::openUncached);
  }

  private @Nullable StampPage read(
      long cluster, long number, Predicate<StampPage> wanted, Function<String, DiskFile> open) {
    for (long start : LongStream.of(startFor(number), 0).distinct().toArray()) {
      if (!disk.exists(name(start))) {
        continue;
      }
      try (DiskFile file = open.apply(name(start))) {
        long position = (number - start) * StampPage.BYTES;
        if (position + StampPage.BYTES <= file.size()) {
          byte[] bytes = new byte[StampPage.BYTES];
          file.read(position, bytes, 0, bytes.length);
          StampPage page = StampPage.read(bytes, cluster, number);
          if (page != null && wanted.test(page)) {
            return page;
          }
        }
      }
    }
    return null;
  }

  /** Returns once it is durable. */
  void write(StampPage page, boolean inFirstFile) {
    long start = inFirstFile ? 0 : startFor(page.number());
    String name = name(start);
    try (DiskFile file =
        disk.exists(name) ? disk.open(name) : disk.create(name, DiskClaim.UNLIMITED)) {
      file.write((page.number() - start) * StampPage.BYTES, page.bytes(), 0, StampPage.BYTES);
      file.sync();
    }
    disk.syncFolder(FOLDER);
  }

  /** Deletes the files that end before this page. */
  void deleteBefore(long page) {
    for (String entry : disk.list(FOLDER)) {
      Long start = entry.equals(FIRST) ? Long.valueOf(0) : startOf(entry);
      if (start != null && start < page && start + pagesIn(name(start)) <= page) {
        disk.delete(name(start));
      }
    }
  }

  private long pagesIn(String name) {
    try (DiskFile file = disk.open(name)) {
      return Math.ceilDiv(file.size(), StampPage.BYTES);
    }
  }

  private static @Nullable Long startOf(String entry) {
    return entry.startsWith(FIRST + "-")
        ? Longs.tryParse(entry.substring(FIRST.length() + 1))
        : null;
  }

  private static long startFor(long page) {
    return page - page % PAGES_PER_FILE;
  }

  private static String name(long start) {
    return FOLDER + "/" + FIRST + (start == 0 ? "" : "-" + start);
  }
}

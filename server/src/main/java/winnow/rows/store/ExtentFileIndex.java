package winnow.rows.store;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The names of the segments on this disk, in 17 bytes each. A holder may have very many, and few
 * are in use. Safe from any thread.
 */
final class ExtentFileIndex {
  /** One table's, sorted by extent. Nearly every addition is near the end. */
  private static final class Names {
    long[] extents = new long[0];
    long[] checksums = new long[0];
    boolean[] listed = new boolean[0];
    int size;

    /** The position of the first with this extent or a later one. */
    int from(long extent) {
      int at = Arrays.binarySearch(extents, 0, size, extent);
      while (at > 0 && extents[at - 1] == extent) {
        at--;
      }
      return at < 0 ? -at - 1 : at;
    }

    /** Its position, or as {@link Arrays#binarySearch} gives it. */
    int find(FileId file) {
      int at = from(file.extent());
      while (at < size && extents[at] == file.extent() && checksums[at] < file.checksum()) {
        at++;
      }
      return at < size && extents[at] == file.extent() && checksums[at] == file.checksum()
          ? at
          : -at - 1;
    }

    void insert(int at, FileId file) {
      extents = Longs.ensureCapacity(extents, size + 1, size / 8);
      checksums = Longs.ensureCapacity(checksums, size + 1, size / 8);
      listed = Booleans.ensureCapacity(listed, size + 1, size / 8);
      shift(at, at + 1);
      listed[at] = false;
      extents[at] = file.extent();
      checksums[at] = file.checksum();
    }

    void shift(int from, int to) {
      System.arraycopy(extents, from, extents, to, size - from);
      System.arraycopy(checksums, from, checksums, to, size - from);
      System.arraycopy(listed, from, listed, to, size - from);
      size += to - from;
    }

    FileId get(long table, int at) {
      return FileId.segment(table, extents[at], checksums[at]);
    }
  }

  private final TreeMap<Long, Names> tables = new TreeMap<>();
  private int count;

  synchronized int count() {
    return count;
  }

  synchronized boolean contains(FileId file) {
    Names names = tables.get(file.table());
    return names != null && names.find(file) >= 0;
  }

  synchronized void add(FileId file) {
    Names names = tables.computeIfAbsent(file.table(), _ -> new Names());
    int at = names.find(file);
    if (at < 0) {
      names.insert(-at - 1, file);
      count++;
    }
  }

  /** Whether it was there. */
  synchronized boolean remove(FileId file) {
    Names names = tables.get(file.table());
    int at = names == null ? -1 : names.find(file);
    if (names == null || at < 0) {
      return false;
    }
    names.shift(at + 1, at);
    count--;
    if (names.size == 0) {
      tables.remove(file.table());
    }
    return true;
  }

  synchronized void noteListed(FileId file) {
    Names names = tables.get(file.table());
    int at = names == null ? -1 : names.find(file);
    if (names != null && at >= 0) {
      names.listed[at] = true;
    }
  }

  /** The file of an extent that was {@link #noteListed noted}, if any. */
  synchronized @Nullable FileId listed(long table, long extent) {
    Names names = tables.get(table);
    if (names != null) {
      for (int at = names.from(extent); at < names.size && names.extents[at] == extent; at++) {
        if (names.listed[at]) {
          return names.get(table, at);
        }
      }
    }
    return null;
  }

  synchronized List<FileId> of(long table, long extent) {
    List<FileId> found = new ArrayList<>(1);
    Names names = tables.get(table);
    if (names != null) {
      for (int at = names.from(extent); at < names.size && names.extents[at] == extent; at++) {
        found.add(names.get(table, at));
      }
    }
    return found;
  }

  /** Holds no lock while the action runs. */
  void forEach(long table, long lastExtent, Consumer<FileId> action) {
    for (FileId file = after(FileId.segment(table, -1, 0));
        file != null && file.table() == table && file.extent() <= lastExtent;
        file = after(file)) {
      action.accept(file);
    }
  }

  /** By table, and then by extent. The given file need not be there. */
  synchronized @Nullable FileId after(@Nullable FileId file) {
    Names names = file == null ? null : tables.get(file.table());
    if (file != null && names != null) {
      int found = names.find(file);
      int at = found < 0 ? -found - 1 : found + 1;
      if (at < names.size) {
        return names.get(file.table(), at);
      }
    }
    var next = file == null ? tables.firstEntry() : tables.higherEntry(file.table());
    return next == null ? null : next.getValue().get(next.getKey(), 0);
  }
}

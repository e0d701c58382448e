package winnow.cluster.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.OldStamp;
import winnow.cluster.ledger.Stamp;

/**
 * The format of the {@link StampFiles}, in which each page takes {@link #BYTES}. A page is a
 * big-endian length, an {@link Envelope} of this record, and zeros. Within one history pages never
 * change. One that is damaged or was never written reads as missing.
 *
 * @param steps each stamp as its differences from the one before, which are small numbers
 * @param source the entry whose state had these stamps
 */
public record StampPage(long cluster, long number, List<Stamp> steps, Bookmark source) {
  public static final int BYTES = 8 << 10;
  public static final int MOST_STAMPS = 1000;

  private static final Envelope<StampPage> FORMAT = new Envelope<>("stamps", 3, StampPage.class);
  private static final Envelope<Version2> FORMAT_2 = new Envelope<>("stamps", 2, Version2.class);
  private static final Envelope<Version1> FORMAT_1 = new Envelope<>("stamps", 1, Version1.class);
  private static final Stamp ORIGIN = new Stamp(0, 0, 0, 0, 0, false);

  /** It has no bookmark, and may have no room for one, so it is copied in this form. */
  public record Version1(long cluster, long number, List<OldStamp> steps) {}

  /** For a page that earlier releases can read. */
  record Version2(long cluster, long number, List<OldStamp> steps, Bookmark source) {}

  /** A page with as many of the first stamps as fit. There are over {@link #MOST_STAMPS}. */
  static StampPage of(long cluster, long number, List<Stamp> stamps, Bookmark source) {
    List<Stamp> steps = new ArrayList<>();
    Stamp before = ORIGIN;
    for (Stamp stamp : stamps.subList(0, MOST_STAMPS)) {
      steps.add(
          new Stamp(
              stamp.firstMillis() - before.lastMillis(),
              stamp.lastMillis() - stamp.firstMillis(),
              stamp.firstSeq() - before.endSeq(),
              stamp.endSeq() - stamp.firstSeq(),
              stamp.endSeq() - stamp.watermark(),
              stamp.atomicWrite(),
              stamp.rounds()));
      before = stamp;
    }
    StampPage page = new StampPage(cluster, number, steps, source);
    for (int size = page.size(); size > BYTES; size = page.size()) {
      page =
          new StampPage(
              cluster, number, steps.subList(0, page.steps.size() * BYTES / size), source);
    }
    return page;
  }

  /** Null unless the bytes are this page, whole. */
  public static @Nullable StampPage read(byte[] bytes, long cluster, long number) {
    int length = bytes.length == BYTES ? ByteBuffer.wrap(bytes).getInt() : -1;
    if (length <= 0 || length > BYTES - Integer.BYTES) {
      return null;
    }
    try {
      StampPage page = open(Arrays.copyOfRange(bytes, Integer.BYTES, Integer.BYTES + length));
      return page.cluster == cluster && page.number == number ? page : null;
    } catch (WinnowException damaged) {
      return null;
    }
  }

  private static StampPage open(byte[] sealed) {
    StampPage page = FORMAT.open(sealed);
    return FORMAT_2.isEarlier(sealed)
        ? new StampPage(page.cluster, page.number, page.steps, Bookmark.NONE)
        : page;
  }

  public byte[] bytes() {
    byte[] sealed = seal();
    return ByteBuffer.allocate(BYTES).putInt(sealed.length).put(sealed).array();
  }

  List<Stamp> stamps() {
    List<Stamp> stamps = new ArrayList<>(steps.size());
    Stamp stamp = ORIGIN;
    for (Stamp step : steps) {
      long millis = stamp.lastMillis() + step.firstMillis();
      long seq = stamp.endSeq() + step.firstSeq();
      long end = seq + step.endSeq();
      stamp =
          new Stamp(
              millis,
              millis + step.lastMillis(),
              seq,
              end,
              end - step.watermark(),
              step.atomicWrite(),
              step.rounds());
      stamps.add(stamp);
    }
    return stamps;
  }

  private int size() {
    return Integer.BYTES + seal().length;
  }

  private byte[] seal() {
    List<OldStamp> old = OldStamp.of(steps);
    if (old == null) {
      return FORMAT.seal(this);
    }
    return source.equals(Bookmark.NONE)
        ? FORMAT_1.seal(new Version1(cluster, number, old))
        : FORMAT_2.seal(new Version2(cluster, number, old, source));
  }
}

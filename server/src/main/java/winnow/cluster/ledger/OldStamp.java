package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Stamp} as the stored formats from before {@link RoundEnds} hold it. */
public record OldStamp(
    long firstMillis,
    long lastMillis,
    long firstSeq,
    long endSeq,
    long watermark,
    boolean atomicWrite) {
  /** Null if some of them need a later format. */
  public static @Nullable List<OldStamp> of(List<Stamp> stamps) {
    return stamps.stream().anyMatch(stamp -> stamp.rounds() != null)
        ? null
        : stamps.stream().map(OldStamp::of).toList();
  }

  private static OldStamp of(Stamp stamp) {
    return new OldStamp(
        stamp.firstMillis(),
        stamp.lastMillis(),
        stamp.firstSeq(),
        stamp.endSeq(),
        stamp.watermark(),
        stamp.atomicWrite());
  }
}

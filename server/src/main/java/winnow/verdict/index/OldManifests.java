package winnow.verdict.index;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.Former;
import winnow.cluster.ledger.Bookmark;

/** The forms in which earlier releases stored a checkpoint. */
final class OldManifests {
  private OldManifests() {}

  /** Of versions 1 to 3, which have no bookmark. Only the last of them has maxima. */
  record Manifest1(
      long hashSeed,
      int fingerprintBits,
      long salt,
      long judged,
      int endPage,
      int indexedPage,
      List<Run.Shape> runs,
      Map<Long, Long> keysByTable,
      Rising.@Nullable Stored rising)
      implements Former<Manifest> {
    @Override
    public Manifest current() {
      return new Manifest(
          hashSeed,
          fingerprintBits,
          salt,
          judged,
          endPage,
          indexedPage,
          runs,
          keysByTable,
          rising == null ? Rising.Stored.NONE : rising,
          Bookmark.NONE,
          0,
          null,
          Map.of(),
          Map.of());
    }
  }

  /** From when every slot was wide. The runs of version 1 have no sieve. */
  record Shape1(int id, long salt, long entries, long homes, long blocks, long sieveBlocks)
      implements Former<Run.Shape> {
    @Override
    public Run.Shape current() {
      return new Run.Shape(
          id,
          salt,
          entries,
          homes,
          blocks,
          sieveBlocks,
          SlotFormat.WIDE_SLOTS,
          SlotFormat.Pages.ANY);
    }
  }

  /** Up to 0.5.0. */
  record Shape2(Shape1 sizes, int slotsPerBlock, SlotFormat.Pages pages)
      implements Former<Run.Shape> {
    @Override
    public Run.Shape current() {
      return new Run.Shape(
          sizes.id,
          sizes.salt,
          sizes.entries,
          sizes.homes,
          sizes.blocks,
          sizes.sieveBlocks,
          slotsPerBlock,
          pages);
    }
  }
}

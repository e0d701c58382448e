package winnow.query.read;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows of a plan that no accepted page has covered. Every page passes through {@link #claim},
 * so retries and hedges may overlap in any way and each row still counts once.
 */
final class Tiling {
  private final Map<Long, ReadPiece> missing;

  Tiling(ReadPlan plan) {
    missing = HashMap.newHashMap(plan.parts().size());
    for (ReadPlan.Part part : plan.parts()) {
      if (missing.put(part.piece().extent(), part.piece()) != null) {
        throw new IllegalStateException("extent " + part.piece().extent() + " is planned twice");
      }
    }
  }

  boolean isComplete() {
    return missing.isEmpty();
  }

  boolean lacks(long extent) {
    return missing.containsKey(extent);
  }

  ReadPiece missingOf(long extent) {
    return missing.getOrDefault(extent, ReadPiece.of(extent, 0, 0));
  }

  /** Marks the pieces as covered if all their rows were missing. Otherwise it changes nothing. */
  boolean claim(List<ReadPiece> covered) {
    Set<Long> seen = new HashSet<>();
    for (ReadPiece piece : covered) {
      if (!seen.add(piece.extent()) || !missingOf(piece.extent()).contains(piece)) {
        return false;
      }
    }
    for (ReadPiece piece : covered) {
      ReadPiece rest = missingOf(piece.extent()).minus(piece);
      if (rest.isEmpty()) {
        missing.remove(piece.extent());
      } else {
        missing.put(piece.extent(), rest);
      }
    }
    return true;
  }
}

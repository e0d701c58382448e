package winnow.query.position;

import winnow.query.plan.Plan;
import winnow.query.rewrite.Plans;

/**
 * The rows of one scan, at one place in a plan, as the origin of some {@code _seq}. Two are kin if
 * the plan pairs only rows of one key from them.
 */
final class NumberedRows {
  private final Plan.Scan scan;
  private final boolean areWinners;
  private NumberedRows kin = this;

  /**
   * @param areWinners whether they are not the scan's own, but those that {@code _winner_seq} names
   */
  NumberedRows(Plan.Scan scan, boolean areWinners) {
    this.scan = scan;
    this.areWinners = areWinners;
  }

  Plan.Scan scan() {
    return scan;
  }

  boolean areWinners() {
    return areWinners;
  }

  long table() {
    return scan.table().id();
  }

  void makeKinOf(NumberedRows other) {
    eldest().kin = other.eldest();
  }

  boolean isKinOf(NumberedRows other) {
    return eldest() == other.eldest();
  }

  /** Equal scans at two places are different rows. */
  @SuppressWarnings("ReferenceEquality")
  boolean areReadBy(Plan plan) {
    return Plans.scans(plan).anyMatch(each -> each == scan);
  }

  private NumberedRows eldest() {
    return kin == this ? this : kin.eldest();
  }
}

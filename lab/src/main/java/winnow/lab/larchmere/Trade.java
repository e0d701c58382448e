package winnow.lab.larchmere;

/** One row, filled in again and again so that the generator makes no garbage. */
public final class Trade {
  /** The feed that first sent this key, and how many new keys it had sent before. */
  int keyFeed;

  long keyOrdinal;
  int keyDay;
  int keyCounter;
  int feed;

  /** Days since {@link Spelling#FIRST_DAY}; negative for a late row. */
  int day;

  int millisOfDay;
  int account;
  int symbol;
  boolean buy;
  int quantity;

  /** In ten-thousandths. */
  long price;

  long cents;

  public int keyDay() {
    return keyDay;
  }

  public int account() {
    return account;
  }

  public int day() {
    return day;
  }

  public int symbol() {
    return symbol;
  }

  /** Negative for a sale, as {@link #netCents} is. */
  public long netQuantity() {
    return buy ? quantity : -quantity;
  }

  public long netCents() {
    return buy ? cents : -cents;
  }
}

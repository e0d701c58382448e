package winnow.lab.larchmere;

/** The five reports. In the SQL, the first %s takes further columns and the second the table. */
public enum Report {
  R1("totals", 5, "SELECT count(*), sum(amount)%s FROM %s"),
  R2(
      "day by symbol",
      15,
      "SELECT symbol, count(*), sum(quantity), sum(amount)%s FROM %s"
          + " WHERE business_time >= ? AND business_time < ? GROUP BY symbol"),
  R3(
      "netting",
      5,
      "SELECT account, symbol,"
          + " sum(CASE WHEN side = 'BUY' THEN quantity ELSE -quantity END) AS net_quantity,"
          + " sum(CASE WHEN side = 'BUY' THEN amount ELSE -amount END) AS net_amount%s FROM %s"
          + " WHERE business_time >= ? AND business_time < ? GROUP BY account, symbol"
          + " ORDER BY net_amount DESC, account, symbol LIMIT 100"),
  R4("look-up", 60, "SELECT *%s FROM %s WHERE trade_id = ?"),
  R5("account", 15, "SELECT count(*), sum(quantity), sum(amount)%s FROM %s WHERE account = ?");

  static final int NETTING_LIMIT = 100;

  private final String title;
  private final int percent;
  private final String template;

  Report(String title, int percent, String template) {
    this.title = title;
    this.percent = percent;
    this.template = template;
  }

  /** The report for a number from 0 to 99, so that each gets its share. */
  public static Report atPercentile(int percentile) {
    int left = percentile;
    for (Report report : values()) {
      left -= report.percent;
      if (left < 0) {
        return report;
      }
    }
    throw new IllegalArgumentException("percentile " + percentile);
  }

  public String title() {
    return name() + " " + title;
  }

  public boolean isForOneDay() {
    return this == R2 || this == R3;
  }

  public String sql(String table, boolean withWatermark) {
    return template.formatted(withWatermark ? ", watermark()" : "", table);
  }
}

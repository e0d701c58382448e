package winnow.lab.larchmere;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/** An answer in a few bytes, with its least row kept for error messages. */
public record Digest(int rows, long hash, String leastRow) {
  /** Only the netting report has an order to keep. */
  public static Digest of(Report report, List<String> rows) {
    long hash = 0;
    for (String row : rows) {
      hash = (report == Report.R3 ? 31 * hash : hash) + Hashing.komihash5_0().hashCharsToLong(row);
    }
    return new Digest(rows.size(), hash, rows.stream().min(String::compareTo).orElse(""));
  }
}

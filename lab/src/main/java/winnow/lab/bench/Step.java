package winnow.lab.bench;

import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import winnow.lab.cluster.Count;

/** Reads a phase such as {@code rate=1.5M,seconds=120,disturb=replay,rows=50M,at=10}. */
final class Step implements ITypeConverter<Phase.Plan> {
  @Override
  public Phase.Plan convert(String text) {
    String name = "The phase " + text;
    long rate = 0;
    int seconds = 0;
    boolean even = false;
    Disturbance kind = Disturbance.NONE;
    long rows = 0;
    double at = -1;
    for (String word : text.split(",")) {
      String value = word.substring(word.indexOf('=') + 1);
      switch (word.split("=")[0]) {
        case "name" -> name = value;
        case "rate" -> rate = new Count().convert(value);
        case "seconds" -> seconds = Integer.parseInt(value);
        case "even" -> even = true;
        case "disturb" -> kind = Disturbance.valueOf(value.toUpperCase(Locale.ROOT));
        case "rows" -> rows = new Count().convert(value);
        case "at" -> at = Double.parseDouble(value);
        default -> throw new IllegalArgumentException("a phase has no " + word);
      }
    }
    if (rate < 0 || seconds <= 0 || at >= seconds) {
      throw new IllegalArgumentException("a phase needs seconds=N, with at=N before its end");
    }
    double part = at < 0 ? Phase.PEAK : at / seconds;
    return new Phase.Plan(name, rate, seconds, 0, even, new Disturbance.Strike(kind, rows, part));
  }
}

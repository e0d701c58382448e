package winnow.lab.cluster;

import java.math.BigDecimal;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;

/** Reads an option such as 400M, 1.5m, 20k or plain digits. */
public final class Count implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    return new BigDecimal(lower.replace("k", "e3").replace("m", "e6").replace("g", "e9"))
        .longValueExact();
  }
}

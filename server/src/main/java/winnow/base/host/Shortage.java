package winnow.base.host;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;

/**
 * The process or the machine ran out of descriptors, mappings or memory. That says nothing about
 * the file or the disk, and the same call may succeed a moment later.
 */
public final class Shortage extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  /** The JDK hides the error number, and gives only its text. */
  private static final Pattern REASONS =
      Pattern.compile("Too many open files|Cannot allocate memory|No buffer space|Map failed");

  private Shortage(IOException cause) {
    super(cause);
  }

  static Shortage ofHeap() {
    return new Shortage(new IOException("this node's heap is full"));
  }

  /** The unchecked form of a failure, which is a Shortage if that is what it was. */
  public static UncheckedIOException orFailure(IOException failure) {
    return REASONS.matcher(String.valueOf(failure.getMessage())).find()
        ? new Shortage(failure)
        : new UncheckedIOException(failure);
  }

  /** Whether a failure, in whatever wrapping, comes from one. */
  public static boolean caused(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(Shortage.class::isInstance);
  }
}

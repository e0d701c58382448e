package winnow;

import org.junit.jupiter.api.function.Executable;

/**
 * Marks a check that no design can pass, since two histories or two files look alike. The docs
 * state each such limit with its proof, and the test shows that the product does what they say.
 */
public final class StatedLimit {
  private StatedLimit() {}

  /**
   * Runs a check of what one would wish for. Passes only if it fails, and for the limit's reason.
   *
   * @param symptom a part of the failure's message that no other failure would have
   */
  public static void shows(String symptom, Executable wish) {
    KnownBug.expectFailure(
        symptom, wish, "This limit no longer shows. Check its proof, and update the docs.");
  }
}

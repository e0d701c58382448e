package winnow;

import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.function.Executable;

/**
 * Marks a check as expected to fail, for a bug that docs/known-issues.md lists. The test sets the
 * scene outside the check, so that a failure there is an ordinary one.
 */
public final class KnownBug {
  private KnownBug() {}

  /**
   * Runs a check of what is promised. Passes only if it fails, and for the bug's own reason.
   *
   * @param symptom a part of the failure's message that no other failure would have
   */
  public static void shows(String symptom, Executable promise) {
    expectFailure(
        symptom,
        promise,
        "This known bug no longer shows. Make its check a plain test, and update the README.");
  }

  static void expectFailure(String symptom, Executable check, String ifItPasses) {
    try {
      check.execute();
    } catch (Throwable failure) {
      if (!String.valueOf(failure.getMessage()).contains(symptom)) {
        fail("The check failed, but not with \"" + symptom + "\"", failure);
      }
      return;
    }
    fail(ifItPasses);
  }
}

package winnow.verdict.index;

/** Which row a look-up names for a key. All but the first are for tables with a version column. */
public enum Sought {
  /** The key's winner. */
  WINNER,

  /** Of the winners whose keys differ from it at most in the version, the one with the highest. */
  LATEST,

  /**
   * The row that the key's winner superseded. That is itself, if it came after a higher version.
   */
  SUPERSEDED
}

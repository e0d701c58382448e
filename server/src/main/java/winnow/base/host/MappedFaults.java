package winnow.base.host;

/**
 * Reading a mapped page that the disk cannot supply yields arbitrary bytes. The JVM throws its
 * InternalError only later, often outside the {@code try} that surrounds the read.
 */
public final class MappedFaults {
  private MappedFaults() {}

  /** Throws the InternalError that this thread's reads so far have earned, if any. */
  public static void raisePending() {
    // The error is delivered on the return from a native method, and this is a cheap one.
    boolean _ = Thread.holdsLock(MappedFaults.class);
  }
}

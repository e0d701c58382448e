package winnow.door.copy;

/** A client's data as it arrives. */
public interface ByteSource {
  /** Waits for at least one byte, and returns how many it stored, or -1 at the end. */
  int read(byte[] into, int from, int length);

  /** How many more bytes its client has announced, if it has. Only a hint for a buffer's size. */
  default int expected() {
    return 0;
  }
}

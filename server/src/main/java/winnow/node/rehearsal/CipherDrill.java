package winnow.node.rehearsal;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Seals and opens records as TLS does. The JVM uses the processor's instructions for that only in
 * code that it has fully compiled, and a heavy feed's first seconds would otherwise go without.
 */
public final class CipherDrill {
  private static final int RECORDS_A_STEP = 200;
  private static final int RECORD_BYTES = 2048;
  private static final int TAG_BITS = 128;
  private static final int NONCE_BYTES = 12;

  /** It guards nothing. */
  private final SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");

  private final ByteBuffer[] buffers = {
    ByteBuffer.allocate(2 * RECORD_BYTES), ByteBuffer.allocateDirect(2 * RECORD_BYTES)
  };
  private long records;

  public void step() {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      for (int i = 0; i < RECORDS_A_STEP; i++) {
        var nonce =
            new GCMParameterSpec(
                TAG_BITS, ByteBuffer.allocate(NONCE_BYTES).putLong(++records).array());
        ByteBuffer record = buffers[i % buffers.length].clear();
        cipher.init(Cipher.ENCRYPT_MODE, key, nonce);
        int sealedBytes = cipher.doFinal(record.slice(0, RECORD_BYTES - i), record.duplicate());
        cipher.init(Cipher.DECRYPT_MODE, key, nonce);
        cipher.doFinal(record.slice(0, sealedBytes), record.duplicate());
      }
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException(missing);
    }
  }
}

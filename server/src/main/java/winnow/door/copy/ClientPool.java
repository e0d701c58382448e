package winnow.door.copy;

import winnow.base.host.MemoryPool;

/** The earlier name of {@link MemoryPool}, until its users name that. */
public final class ClientPool extends MemoryPool {
  public ClientPool(long bytes) {
    super(bytes);
  }

  @Override
  public Claim claim(int allowance) {
    return new Claim(allowance);
  }

  /** The earlier name of {@link MemoryPool.Claim}. */
  public final class Claim extends MemoryPool.Claim {
    private Claim(int allowance) {
      super(allowance);
    }
  }
}

package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.WrappedByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a frame's bytes, but only notes where its large arrays belong. A row of some megabytes for
 * several holders would otherwise fill the direct memory of a small node.
 */
final class Borrowing extends WrappedByteBuf {
  /** More than a block of ordinary rows has. */
  private static final int LEAST_BYTES = 512 << 10;

  private record Loan(int position, byte[] bytes) {}

  private final List<Loan> loans = new ArrayList<>(0);

  Borrowing(ByteBuf own) {
    super(own);
  }

  @Override
  public ByteBuf writeBytes(byte[] bytes) {
    if (bytes.length < LEAST_BYTES) {
      return super.writeBytes(bytes);
    }
    loans.add(new Loan(writerIndex(), bytes));
    return this;
  }

  /** All that was written, with the arrays in their places. The caller releases it. */
  ByteBuf whole() {
    if (loans.isEmpty()) {
      return buf.retain();
    }
    List<ByteBuf> parts = new ArrayList<>();
    int from = 0;
    for (Loan loan : loans) {
      parts.add(buf.retainedSlice(from, loan.position - from));
      parts.add(Unpooled.wrappedBuffer(loan.bytes));
      from = loan.position;
    }
    parts.add(buf.retainedSlice(from, writerIndex() - from));
    return Unpooled.wrappedBuffer(parts.size(), parts.toArray(ByteBuf[]::new));
  }
}

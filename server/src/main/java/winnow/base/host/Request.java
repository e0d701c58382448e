package winnow.base.host;

/** A message that is answered with an {@code R}, which is never null. */
public interface Request<R> extends Message {}

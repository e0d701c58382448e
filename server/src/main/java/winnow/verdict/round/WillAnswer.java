package winnow.verdict.round;

import winnow.base.host.Request;

/**
 * Asks a node whether its copy of a range will soon judge the round that begins at {@code
 * firstSeq}. It says no if it has no copy, or one that is far behind or whose disk fails.
 */
public record WillAnswer(long firstSeq, long hashFrom, long hashTo) implements Request<Boolean> {}

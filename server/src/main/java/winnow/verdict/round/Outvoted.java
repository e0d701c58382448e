package winnow.verdict.round;

import winnow.base.host.Request;

/**
 * Tells a copy of a key shard that its siblings outvoted it, so it has to be rebuilt. The answer is
 * false if the node does not know its shards yet.
 */
public record Outvoted(long round, long hashFrom, long hashTo) implements Request<Boolean> {}

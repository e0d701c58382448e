package winnow.verdict.shard;

import winnow.base.host.Message;

/** As {@link ForgetSupersessions}, for the keepers of materialized views. */
public record ForgetLatestGroups() implements Message {}

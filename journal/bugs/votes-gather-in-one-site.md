# While one site was away, most votes gathered in another

**Found by** the tester of clusters over three zones (a model).

**How it showed.** One of three sites was cut off for 30 s, and the voters went from 3, 3, 3 to 0, 4, 5. It came back as the site with five was cut off. The two whole sites refused every call.

**Cause.** `VoterPlan` gave an absent voter's place to the best node that was up, whatever that made of its zone's share.

**Fix.** Where the [zone rule](rows-acknowledged-in-one-site.md) binds, a vote moves only within its zone, or to one with fewer than F. So the voters stop at 1, 4, 4, and any two sites have a majority.
A vote that has to stay does not hold up the replacement of others. With a voter too many, as when F falls, a zone with more than F gives one up first: otherwise the absent site would lose its last vote that way.
A retired voter is replaced wherever there is a node, since it will never vote again. If that breaks the rule, an alarm says so, and the cluster is not `settled`.

| Considered | Outcome |
|---|---|
| Move no vote out of an absent site | The other two would then outlive one more lost voter, and not three. |

**Tests.** `VoterPlanTest`: an absent zone, a drain beside it, and a falling F. `GatheredInOneZoneTest` and `ZoneHealthTest`.

**Cost.** While a site is away, one voter stays absent, so the others outlive F - 1 more lost voters and not F. With F = 1 that is none.

**Limits.** Voters change one at a time. While one is replaced within a zone that has F, that zone has half of the 2F + 2 for a moment. Dropping first would give another zone half of 2F.

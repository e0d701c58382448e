# Reports waited for a paused relay

No answer was wrong. The simulator showed it when a test's four paused nodes came to be relays: on 40 nodes the watermark stood for 3 to 5.6 s, and the median statement took 1.6 to 4.6 s.
It was not tried on real processes.

## The cause

A node times its relay with a question, and holds its reports while the answer is late, so that a relay which is behind gets fewer. A paused relay looked like one that is far behind.
So reports were held for a second and then sent to it. Only every other repeat went to a stand-in, whose own relay might be paused too. That lasted until the relay was suspected or marked down.

Below 100 nodes this was hidden while all relays were of one group. With four of them paused, the leader marks them as lagging for the sake of that group's keys, and so they stop being relays.

## The fix

A relay or stand-in whose last answer was prompt, and that is then silent for half a second, is gone round until it answers. One that was slow before is still waited for, so overload makes no more work.
The same seeds now stand for 1.2 to 1.3 s, with a median of 0.1 s.

`RoundPathTest.reportsGoRoundFourPausedRelaysOfFive` shows it.

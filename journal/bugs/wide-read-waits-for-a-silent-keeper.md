# A wide read waited two minutes for a silent keeper

A read made one call to its line's keeper, and a keeper that was paused or cut off looked like a long line. That call's timeout also made a sound keeper a suspect.

A read now asks every 4 s whether it still has its place. If not, or with no answer, it enters again, at the keeper that it would now choose.
Starting at once was the other option, but then all that waited would run together. In `PlaceInLineTest` the wait fell from 119 s to 7 s.

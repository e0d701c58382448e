# The first reports on 45 machines

## The question

On 45 one-core machines at 300,000 rows/s, 0.5.0's first reports took up to 89 s, and under unpaced feeds the job that follows `_seq` was 23 s late.
What are those figures now, with the backlog at its usual bound again?

Forty nodes on one machine cannot say. They share cores, so a node that compiles or lags borrows from the others, and their links cost almost nothing.
45 is the size at which 0.5.0 was measured.

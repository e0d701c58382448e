# The fixes of late keepers and of a lost zone, on 200 machines

## The questions

[The run on 431 machines](climbing-to-full-size.md) collapsed in a rush and fell behind through a lost zone. The fixes have met only the simulator, whose cores and packets are a model.

1. With the whole job's 1.5 M rows/s and 3,000 active readers, do late keepers still make rows and other reports late?
2. Do the feeds keep up while the leader's zone is cut off?
3. Does a leader that has no idle time hand over?

A tenth of the job on 60 machines showed neither of the first two faults. 200 is the smallest size that has taken the whole rate, so both builds run there, on the same machines and rows.

# Open: reports queue for minutes after a large cluster restarts

**Found by** [the benchmark on 495 machines](../whole-cluster.md). After all nodes restarted, the queue of reports ended at 230 s.

**Cause.** They were slow, not stuck. That run answered 3,651 reports in five minutes. Its 1,412 account reports are 4.7 a second, where the readers ask for nine,
which is about all that the warm cluster can do. With empty caches and uncompiled code, such a report took 3 s or more, and a line of wide reads then runs three at once.
That is one a second, so 300 readers queue for minutes. This follows from the run's counts and the code. Single requests were not traced.

The code has no wait without an end there: a place in line is leased for 20 s, and a read starts anyway after two minutes. The wait for a silent keeper had already been cut to seconds.

**No fix.** A wider line was tried on 495 machines and [on 45](../cold-readers-on-45-machines.md), and lengthened the queues both times. Only more cores, or cheaper reports, would help.

**Test.** `WideReadsTest.hundredsOfColdReports…` is expected to fail. It runs the real line with reads that are given those 3 s. The line moves all the time, and a fifth have begun after a minute.

# One survey after a power loss took 45 s

**Seen once, and unexplained.** No row was lost, and no answer was wrong. It has no test, since it did not come again.

`UpgradePromiseCheckTest` broke `A_MAJORITY_SERVES`: after `POWER_LOSS_ALL`, the watermark stood for 62 s, of which the voters' survey took about 45. The machine's load was about 500, and tasks waited for its disk 53% of that minute.
So slow syncs are the likely cause. Three later runs passed, in the first of which the disk's pressure was under 6% and the longest stall 15 s.

These are the five nodes' lines about the survey, cut short:

```
node-4 11:29:46.413 WARN Surveyor - Waiting for node 1, node 3, node 5, node 6
node-3 11:29:46.797 WARN Surveyor - Waiting for node 1, node 5, node 6, node 7
node-0 11:29:47.577 WARN Surveyor - Waiting for node 3, node 5, node 6, node 7
node-1 11:29:48.174 WARN Surveyor - Waiting for node 1, node 3, node 6, node 7
node-2 11:29:48.211 WARN Surveyor - Waiting for node 1, node 3, node 5, node 7
node-4 11:29:56.709 WARN Surveyor - Waiting for node 1, node 3, node 5, node 6
node-3 11:29:59.418 WARN Surveyor - Waiting for node 1, node 5, node 6, node 7
node-0 11:30:01.512 WARN Surveyor - Waiting for node 7
node-1 11:30:03.180 WARN Surveyor - Waiting for node 7
node-2 11:30:03.230 WARN Surveyor - Waiting for node 7
node-2 11:30:13.862 WARN Surveyor - Waiting for node 1, node 3, node 5
node-4 11:30:16.852 WARN Surveyor - Waiting for node 1, node 3, node 5
node-1 11:30:26.922 WARN Surveyor - Waiting for node 6
```

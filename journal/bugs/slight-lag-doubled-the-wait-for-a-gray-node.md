# A slight lag doubled the wait for a node that loses large packets
- **Found by:** the short soak, in CI: `goes_on_without_the_lost` saw no job done in 9 s of `gray-in`.
- **How it showed:** Jobs stood in their round for 7 s before they gave the node up, where 3.4 s is usual. With six copies of that episode on eight busy cores, the check failed in 9 runs of 30.
- **Cause:** A transfer's first time-out is excused if the lags of its two ends and of the driver add up to 30 ms. Nodes that had just started had 12 to 25 ms each. The excuse was good for 2 s, but the link was tested only at the next time-out, and the patience had doubled meanwhile. The check also [missed jobs that had gone on](redone-work-in-a-round-was-not-shown.md).
- **Fix:** An excused time-out asks both ends for one echo, if the lag would let a missing echo count within 3 s. The time-out still marks no link as cut. The soak is unchanged. Two other rules were tried in the simulator. To ask under any lag took a job from 5.2 s to 17.7 s, since a node whose orders are blocked cannot give up its items. To ask only in rounds left the broadcast's doubled wait.
- **Cost:** 16 KiB each way, for each end of such a transfer. With both fixes, 1 run of 30 beside those above still failed. Under more lag the manual allows a wait of up to 30 s, and the check does not.
- **Test:** `tests/core/test_verdicts.py::test_a_lag_that_barely_excuses_a_time_out_does_not_double_the_wait_for_a_gray_node`

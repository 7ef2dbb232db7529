# A job with a checkpoint could go for hours without a save

- **Found by:** two independent model testers, at b040fc4 (`quick_first_items_stop_the_saves`, `large_items_stop_the_saves`, `idle_cores_put_off_the_first_save`).
- **How it showed:** after 1,024 quick items, those of 1 s went unsaved for over a minute, and the next save was due after 256 s.
  With `memory_per_item` or one GPU on a node of 64 workers, 46 items were done and none saved after 70 s.
- **Cause:** a stage's size was fixed as it began, from the times of earlier items, and nothing is saved until it ends. It also had at least an item for each worker
  of each node, rounded up, whether or not those could run. And one outage during a round made the next stage three times as long as the outage.
- **Fix:** each stage has a clock, which runs while its items are mapped. Once it is 10 s late or 25 s old, and its pace over the last 10 s says that it would take
  over 50 s, it is given up. Its items go into shorter stages, sized by that pace from the item where it slowed. The smallest stage has no more items than the nodes'
  memory, GPUs and shares let run at once. The shorter of the last two rounds counts.
  A stage also had at least the 8 items of a trial of `op`, which take one worker 4 minutes at 30 s each. Now such a stage is split, and the caller carries the trial's values to a worker's merge.
  Saving the finished pieces of such a stage was weighed and dropped: every node has its own, so the caller would fetch and keep several images for each node.
- **Cost:** the work of a stage that is given up is done again, usually 10 to 25 s of it, and its running items are stopped. `Progress.items_done` then falls.
- **Test:** `tests/checkpoints/test_pace.py`

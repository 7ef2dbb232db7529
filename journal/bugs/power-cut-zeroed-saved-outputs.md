# A power cut zeroed the outputs of saved items

Found by an independent model tester at 90993cce. After a cut on ext4, all 32 items resumed, their outputs held zeros, and the script got 0 for 528. With `np.save` the files were empty, so the save was useless.

- **Cause.** The save was synced, but not the files that it vouched for. Their sizes and times survived in the journal without their data.
- **Fix.** The tracer syncs what a task has changed, and the folders that lead there, before the task ends. The caller syncs its logs before each save. A file whose sync fails gets a state that no file has.
- **Not chosen.** Comparing digests at every restart would turn the wrong answer into a refusal, but lose the work. One `syncfs` for each save would need a round trip to every node, also to those that have left.
- **Cost.** An `fsync` for each changed file and its folder, in each task of a checkpointed job.
- **Test.** `test_saved_items_outputs_outlast_a_power_cut`, on a loop device.

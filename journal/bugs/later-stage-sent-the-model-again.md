# With a checkpoint, the driver sent the model more than once
- **Found by:** the 30-minute soak with `--seed 611130`: `driver_link_spared` broke in 1 of 387 calls, with 1.21 models.
- **How it showed:** With five nodes joining one by one, a driver sent 1.7 to 2.0 models of 480 MB in three runs. Each node still got one.
- **Cause:** Each stage began with all its nodes as relays. One that had joined late, or waited for memory, could so become the root of a tree, and pulled the rest of its inputs from the driver.
- **Fix:** The call's history has the nodes that have had all the inputs. Any other begins a stage as a late node. The same program then sent exactly one model in four runs.
- **Cost:** Such a node's first fetch in a stage can wait for one status of a node that is ready.
- **Later:** a checkpoint is [one job](../sections.md), so this rule and its test are gone.

# Sound nodes sit out for a minute after churn

- **Found by:** [the soak](../soak-that-sees-more.md#sound-nodes-sit-out-after-churn), with seed 8000001.
- **How it showed:** `no_hang` broke 3 times, while four sound nodes of five sat out.
- **Cause:** a node that joins at an address with two short lives in the last minute is set aside for `PROBATION_S`, however few nodes the job has at work.
- **Fix:** none yet, and none was tried. A shorter first probation, which doubles at each relapse, might do.
- **Test:** `tests/known_bugs/engine/sound_nodes_sit_out_after_churn.py` fails, and its control passes.

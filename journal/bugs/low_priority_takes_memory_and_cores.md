# A later job of lower priority took memory and cores from a higher one
- **Found by:** an independent model tester (`low_priority_takes_memory_and_cores`).
- **How it showed:** Beside a 900 MB model of priority -5, an urgent job ran fewer items at once, and the other got the cores.
- **Cause:** Admission left room for one task of each job. Lower items also took the memory that a higher item waited for, and a lower job that waited for room stopped every job's maps.
- **Fix:** Admission leaves room for all the tasks of higher jobs. A request that waits holds up only its own priority and lower ones, and a task holds up lower ones only if their tasks' memory would be enough for it.
- **Cost:** A large job of low priority waits where it used to run. One that was admitted first keeps its inputs in memory, as the manual says.
- **Test:** `tests/core/test_sharing_a_node.py`: the three with `lower` in their names.

# A kill could lose over a minute of the main job

**Found by** the simulator, given the main job's costs and a checkpoint, while we looked for the cause of its idle workers.

**How it showed.** Where a twentieth of the shots lie together and take ten times as long, 61 to 83 s of work were unsaved at one moment. Under a minute is promised. It was not tried on real nodes.

**Cause.** A section that ran into those shots had its unbegun items taken back. It was then cut only if *those* would take too long, though what had been dealt is saved only with them.

**Fix.** The whole section is judged by the present pace.

**Cost.** Two or three more rounds there. Three simulated jobs had at most 43 to 53 s unsaved, against 65 to 83, and took 1.0, -5.6 and 0.5 s longer.

**Test.** `tests/core/test_saves.py`: `test_a_section_that_turns_costly_near_its_end_is_cut_though_little_of_it_is_left`.

# Lost data: what was tried, and what stays

Each entry under "Lost data" in the known issues was to be confirmed or refuted, and then mended. Those that were mended have a file in `bugs/`. These were not. The arguments are no formal proofs.

| Fault | Shown? | Why it stays |
|---|---|---|
| Two workers' fed programs overwrite one file as they end | [Yes](../tests/known_bugs/output/fed_programs_overwrite_one_file.py). The job is refused, and the file has one worker's rows. | Until its open, such a program looks like one that appends or prints. Each has only its own worker's rows, so to stop the second there would leave the same file. No fix was built. |
| The caller overwrites a line of a submitted job's first task, in a file that a library keeps | [Yes](../tests/known_bugs/output/caller_overwrites_a_first_tasks_line.py) | To make the caller append from the start would spoil a file in which it seeks. A question before the worker's first write would mend Python's writes. It was not built, since it is one more mechanism for a rare program. |
| Programs read a file and write it back | [Yes](../tests/known_bugs/output/programs_undo_each_others_updates.py): 4 of 8 updates were lost | Only a tracer that stops at each open of every program would see it. Not tried. [numpy's maps](bugs/updates-through-a-map-undid-each-other.md) were mended. |
| A restart takes another run's rows aside with a shared table | No, in five tries | With items that had not ended, or had ended and may have been saved, the table kept the other's row, and some rows came twice. With a header from the script, or under `imap`, the run was stopped. The entry stays, since no try had two real runs. |
| A speculation's loser drops rows that leave no gap | No | It had been [mended](bugs/batch-in-a-local-was-lost.md), and its test passes. The entry is gone. |
| A Zarr attribute is erased as the mark changes | Not tried | A plain folder [swaps the two files](bugs/unmarking-erased-an-attribute.md) already. Elsewhere any two of Zarr's writers have the same race. |
| A power cut spoils a zip's spare directory | Not tried | A reader finds a zip's directory from the file's end, so the write that moves the end must land whole. Only a copy of the whole zip would avoid that. |
| A set-up, a probe, a replaced script or a library's exit handler writes to a server | Earlier | [Nothing at a socket tells a read from a write](repeated-set-ups.md#the-faults). |
| Two builds of a live value overlap beside a repair or an `imap`; compiled code feeds a program through `/proc`; a power cut takes unsaved calls' files on other machines | Not tried | There was no time. |

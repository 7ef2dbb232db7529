# Partials that waited for a slow item took a node past its stated peak
- **Found by:** CI, twice on a busy machine. The checks of it had been loosened earlier (K34, K36).
- **How it showed:** 2,263 MB for a bound of 1,758 on four workers. With two items stalled for 3 s it showed every time, and with stragglers on eight workers it was 4,480 for 3,558.
- **Cause:** Only what could be merged held up the maps. A starved worker is a slow item, and its finished neighbours waited uncounted.
- **Fix:** A task starts only if the job's stored partials, its workers' and the processes stay within the peak (`Folding.surplus_bytes`). If not, what has waited longest goes to disk, so no item is held up for long. If the disk refuses, the job uses the memory instead.
- **Attempts that failed:** Letting one merge always start reached 1,816 MB, since a merge of operands on disk frees nothing. So did counting running tasks by their reservations, which can be empty. With both mended it was 1,765 once under load, so freed memory that is kept for reuse now counts too.
- **Cost:** A job with large partials and slow items now uses the disk on a node with memory to spare. Six stragglers among 96 partials of 100 MB took 8.5 s for 6.3 (one run each, on a busy machine). Holding up the maps instead had cost 183 s for 79 (`journal/memory.md`).
- **Not mended:** A serial fold's log2(items) partials may always wait, so one or two workers have no room within the peak for the node's own processes.
- **Test:** `tests/memory/test_node_memory.py`: the first four, with their old bounds.

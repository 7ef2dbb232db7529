# No spill worked on a file system without fallocate, and the error said that it was full
- **Found by:** an independent model tester, at b040fc4 (`tmpdir_without_fallocate`).
- **How it showed:** `OutOfMemory: ... so is the folder for temporary files: Bad file descriptor` on ext3 with 1.9 GB free.
- **Cause:** glibc stands in for `fallocate` by writing to each block, and refuses to on a descriptor with `O_APPEND`. Every error was reported as a full disk.
- **Fix:** after that refusal the room is reserved through a plain descriptor. Only `ENOSPC` and `EDQUOT` are called full.
- **Cost:** none known.
- **Test:** `tests/nodes/test_faulty_disks.py::test_a_file_system_without_fallocate_takes_a_spill`

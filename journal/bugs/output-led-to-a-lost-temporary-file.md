# An output led to a temporary file that was gone

Found by an independent model tester at 90993cce. Items noted a `$TMPDIR` path in a file, or linked to it. After that was cleared, the restart gave 32 for 64.

- **Cause.** Only values were searched for such paths.
- **Fix.** Once a worker has left a temporary file, its tracer searches links and outputs too, as UTF-8 and as numpy's text.
- **Not chosen.** To count all that stays in `$TMPDIR` would refuse any requeued job that litters.
- **Cost.** Those outputs are read once more. A solver's log that names its leftover work folder must be in `ignore_files=`.
- **Later.** It also unpacks gzip, bzip2, xz and zip files, reads all of a large file that the task has written whole, and reads databases through a map, which inotify does not report. That costs those reads, in workers that leave temporary files.
- **Still open.** A path in any other encoding, in a print, or amid a volume of over 64 MiB that items fill. No search can know every encoding, and the only sure rule is the one not chosen.
- **Test.** `test_other_temporary_files_are_litter_unless_an_output_leads_to_them`, in place of one that demanded the wrong resume.

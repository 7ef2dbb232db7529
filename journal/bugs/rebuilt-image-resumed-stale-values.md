# A rebuilt image with fixed times resumed stale values

A lead of an independent model tester at 90993cce. On a disk image whose builder had set mtime and ctime, the restart gave 9 for 18.

- **Cause.** The same size and times stood for the same bytes.
- **Fix.** If both times are one whole second, the saved digest is compared too.
- **Cost.** Lustre's files look the same, so a restart there reads up to 4 GiB for each call.
- **Still open.** Files beyond that, the largest first, and those of which the save has no digest. To distrust them would never resume on Lustre.
- **Test.** `test_a_rebuilt_image_whose_files_have_fixed_times_is_compared_by_its_bytes`.

# Items' updates of a FITS file undid each other

Found by an independent model tester. Items each set their own row under `mode="update"`, and 14 of 40 were left.

**Cause.** astropy writes back a changed header whole, and all data that it has read without a map: scaled images, a table's flags, and anything under `memmap=False`.

**Fix.** A worker draws a turn from the caller as it opens the file, and tells which parts it wrote back. The job is refused if another worker wrote the same part in between, and either changed it. So maps, a unit for each item and the user's own lock still work. To refuse any two workers, as for a shelf, would have broken those.
Of a mapped table only the converted columns count. At first all did, which refused items that read a name and stored a number.

**Still open.** The error comes after the loss. Other code that reads a file and writes it back is not seen, since the kernel shows a write and not what it was made from.

**Cost** (not measured). Two questions to the caller for each update, and two more reads of what is written back.

**Test.** `tests/usercode/test_write_backs.py`.

**Since then.** See [files and rows](../files-and-rows.md).

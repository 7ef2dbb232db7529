# Unmarking erased an attribute

Found by an independent model tester at 90993cce. An attribute that the script set while a job published was gone afterwards.

**Cause.** The mark was removed by writing back the metadata as it had been before publishing.

**Fix.** The document is read again just before it is replaced, and only the mark is changed. Zarr's writers take no lock, so in a folder the two files are then swapped, and a newer one is put back. The gap remains where files cannot be swapped, as on NFS. A mark in a file of its own would close it, but readers look for the attribute.

**Test.** `test_a_group_shows_the_mark_and_an_attribute_set_meanwhile_stays`, in `tests/storage/test_every_target.py`.

**Cost.** A few more small reads.

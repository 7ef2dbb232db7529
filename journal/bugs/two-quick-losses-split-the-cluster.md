# Two losses within two seconds could split a cluster
- **Found by:** CI, in about one run of 64 on a busy machine.
- **How it showed:** A node joined one whose own seed had just been killed, and then lost that one too. The others never heard of it.
- **Cause:** It had been given only those that had registered with its seed, and none had yet.
- **Fix:** Its first list has all that the seed knows of.
- **Cost:** One more list for each node that joins.
- **Test:** `tests/nodes/test_membership.py::test_a_new_member_hears_of_those_that_its_seed_only_knows_of`

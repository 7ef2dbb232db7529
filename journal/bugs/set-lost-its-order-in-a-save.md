# A set of numbers lost its order in a checkpoint
- **Found by:** the project's own review of [what pickles lose](../what-pickles-lose.md).
- **How it showed:** A resumed result listed its members in another order, so a sum over them could have other bits.
- **Cause:** The file had only the members. A set's order follows its table.
- **Fix:** The table's slots are saved too, as they already travel between processes. A reader checks that they make a sound table in which it finds each member, and else makes a plain set.
- **Cost:** Such a value has [version 4](../../docs/checkpoint-format.md#forms-of-version-4) of the format, which older releases refuse.
- **Test:** `tests/checkpoints/test_format.py`: `test_a_set_of_numbers_keeps_its_order_and_goes_on_alike`, `test_slots_that_make_no_sound_table_give_a_plain_set`

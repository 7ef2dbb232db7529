# Items undid each other's Zarr attributes

A lead of an independent model tester at 90993cce. Each item set an attribute of one group, and 89 of 120 remained, with no error.

**Cause.** A handle stores all the attributes that it knows.

**Fix.** It is refused if two workers do so and their tasks do not all leave the same attributes. Only stores in a folder are followed.

**Test.** `tests/usercode/test_zarr_attributes.py`.

**Cost.** Two questions to the caller for each group or array whose attributes a task sets.

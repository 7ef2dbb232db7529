# Values that were lost as `persist` ended stayed lost

**Found by** a model, when `test_those_that_are_lost_before_their_copy_are_made_anew[kill]` failed under load. With a pause after its kill, it failed again.

**How it showed.** `persist` of a library's objects returned, and the first read raised `InputChanged`.

**Cause.** The driver listed the irreplaceable values from the parcels that nodes still had. If it had already seen a node go, that node's were not listed, so their first digests became final.

**Fix.** A series remembers that it has had such a parcel. Then whatever is missing at the call's end counts as irreplaceable too, and is made anew.

**Cost.** Plain values that were lost beside them also get a second copy. If a node dies before it tells of the only such parcels, the driver still cannot know.

**Test.** `tests/core/test_handing_over_values.py`.

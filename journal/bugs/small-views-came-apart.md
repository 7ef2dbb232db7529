# Views that use little of their array came apart
- **Found by:** the project's own review of [an earlier fix](views-in-a-value-come-apart.md).
- **How it showed:** An `op` added to a line of an image. The well that crosses it kept the first item's number.
- **Cause:** Views that use under a sixteenth of the memory between them were copied each by itself, so that slices of a model would not each bring a copy of it.
- **Fix:** They stay together if nothing but the value holds their array, unless `op` only gathers. The loop keeps that memory for the value too. So the change is refused, or under `check_op=False` shows in both.
- **Cost:** Such a value takes, and sends, the memory between its views. Views of an array that others hold too still come apart, but a loop that wrote to those would change the model.
- **Test:** `tests/answers/test_views.py`: "views that use little of the memory between them", and `test_cuttings_that_nothing_writes_through_leave_their_array_behind`

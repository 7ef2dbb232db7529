# An ObsPy event lost its preferred origin

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** `event.preferred_origin() or event.origins[0]` gave depths of 10,000 m for 2,000. A submitted script over a catalogue was stopped at every restart, and a checkpoint never resumed.

**Cause.** ObsPy's `ResourceIdentifier.__setstate__` gives each copy another key, and its pickle has an address.

**Fix.** A reducer sends an identifier without its links, and keys it by its id. The event then binds it as it loads.

**Still open.** An identifier whose object does not travel with it, such as an arrival's pick beside a lone origin, finds nothing in a worker.

**Cost.** None.

**Test.** `tests/answers/test_edits_and_libraries.py`.

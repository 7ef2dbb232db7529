# An ObsPy event lost its preferred origin

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** `event.preferred_origin() or event.origins[0]` gave depths of 10,000 m for 2,000. A submitted script over a catalogue was stopped at every restart, and a checkpoint never resumed.

**Cause.** ObsPy's `ResourceIdentifier.__setstate__` gives each copy another key, and its pickle has an address.

**Fix.** A reducer sends an identifier without its addresses, and with the object that it refers to. The first version left the binding to the event, and a tester showed that an arrival beside a lone origin then lost its pick.

**Cost.** An origin brings its arrivals' picks.

**Test.** `tests/answers/test_edits_and_libraries.py`.

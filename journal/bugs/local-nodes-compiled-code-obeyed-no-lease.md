# Compiled code on a local node obeyed no lease
- **Found by:** reading, and then confirmed by a script.
- **How it showed:** One of two local nodes was paused. Its worker woke after the call had returned, and emptied the repeat's file from C.
- **Cause:** No local node had a tracer, since it "shares its caller's fate". But it can lose an item to another local node.
- **Fix:** Only a lone local node goes without.
- **Cost:** Several local nodes pay what other nodes do: a dormant process for each worker, and a tracer during long first items. With 2 x 2 workers on three busy cores, a small pure call took 33.9 and 34.2 ms, for 35.0 and 33.9. Memory was not measured.
- **No fix:** Without `ptrace`, or for a program on another machine, nothing can hold a write. [Every other way was weighed](../leases.md#who-sees-compiled-codes-writes).
- **Test:** `tests/faults/test_no_lease.py::test_compiled_code_on_a_paused_local_node_waits_too`

# A forwarded connection stopped the head on an older Python

Found by an independent model tester, at 90993cce. On Debian 12's Python 3.11.2 the head exited with `AttributeError` as a caller connected through it.

That asyncio ignores `pause_reading()` inside `connection_made`, so bytes came before the other end existed. The gateway now copies with the loop's socket calls, which have no such state. An error ends only its own connection.

**Cost.** The gateway's throughput was not measured again.

Test: `tests/nodes/test_gateway.py`, when run on that Python.

# A thread that outlived its task took the worker's next message

- **Found by:** a trial of the import guard, with a thread that read a global as its task ended.
- **How it showed:** The worker crashed with `msgspec.DecodeError`, or the job hung.
- **Cause:** `Worker._ask` checked that a task was running, and only then took the lock. Two threads then read one socket.
- **Fix:** It checks under the lock.
- **Cost:** None.
- **Test:** `tests/usercode/test_lingering_threads.py`

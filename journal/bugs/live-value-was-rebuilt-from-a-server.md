# A live value could be built again from a server that had changed

**Found by** the project's own review of open bugs.

**How it showed.** By reading: only files were compared, so a rebuild after a loss took whatever a server then gave.

**Cause.** The tracer of builds passed over `connect`.

**Fix.** A connection to an internet port counts as a file that never compares equal, `/dev/tcp/PORT`. One to a Unix socket, which a tester showed next, is `/dev/unix/ADDRESS`, unless it is a service of the machine's. The rebuild raises `InputChanged`, unless `ignore_files=` lists that.

At first UDP counted too, and so did a mere `getaddrinfo`.

**Still open.** A server over UDP, a connection that was open before both builds, and what a value asks on first use where no digest shows it.

**Cost.** A build that reads an object store or a database has to say that the data stays the same, or it does not survive a loss.

**Test.** `tests/answers/test_values_that_last.py`.

# A worker's import writes to a server again

A known issue at 90993cce, and still open. A module whose top level clears a table on a server clears it again in each worker, perhaps after items have filled it.

**Cause.** Workers import the module, and the tracer guards only files.

**Why no guard can work.** To a tracer, a query and a `DELETE` are both bytes on a socket, often encrypted. The same goes for a pipe to a running process, and a store to a map makes no system call at all. None of these options was built.

| Option | Verdict |
|---|---|
| Refuse every import that sends anything | It refuses modules that read settings from a server, open a client or look up a name, which the manual allows. |
| Drop what an import sends | One that waits for the answer hangs. |
| Refuse what is sent with no answer | It would pass our script and little else: databases answer, and loggers do not. |
| Play the caller's answers back | The caller's import has usually ended before treefold is loaded, and TLS forbids it. |

Only a worker that never runs a module's top level would be safe. It would lose all that an import does to libraries.

**Test.** `tests/known_bugs/output/workers_import_writes_to_a_server_again.py`.

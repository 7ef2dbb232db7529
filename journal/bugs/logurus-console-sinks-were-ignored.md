# loguru's sink on stdout got no rows

Found by an independent model tester at d15d7a2e. After `logger.remove(); logger.add(sys.stdout)`, items' rows went to stderr in the default format, so `> rows.txt` had 0 of 4.

- **Cause.** Any console sink was taken for the default one, which workers have too.
- **Fix.** The caller writes to every sink that the script has added. A worker's default sink is silent if the caller has removed its own. Raw lines and levels with no name travel too.
- **Cost.** Repeated lines in such a sink are not folded, and do not name their node.
- **Test.** `tests/answers/test_loguru_on_the_console.py`.

# Workers ran an edit that the script had never loaded

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** A module was saved for the next run while the script loaded its data. Travel times were 0.2 for 0.2468, since the new top level set ObsPy's precision. A new field or import failed the call instead.

**Cause.** A module's text was read at its first call, and not at its import.

**Fix.** `import treefold` reads the texts of the modules that are there, and wraps `SourceFileLoader.get_code` to read each later one (`_system/loaded_texts`). Bytecode alone would not do, since the next run replaces it. An audit hook would slow the whole script.
A module that came before treefold, and whose file is younger than the process, may have been saved in between. If its bytecode is of another text, workers get that. Otherwise, if its functions differ from the file's, the call raises `InputChanged`.

**Still open.** In that window, an edit of only the top level passes if there is no bytecode of the old text. Modules in `site-packages`, or with a loader of their own, are still read at the first call.

**Cost.** One more read of each of the user's modules, whose text stays in memory.

**Test.** `tests/answers/test_edits_and_libraries.py`.

**Later.** A module in `site-packages` has its file's inode, size and mtime noted at its import, for one `stat`. If it proves to be the user's and those have changed, the call raises. The first version went by the ctime, and an independent model tester showed that it refused a file for a new hard link. One with a loader of its own raises if its functions differ and its file is younger than the process.
An edit of only the top level is left for those and for early modules (`tests/known_bugs/code/edit_of_an_early_modules_top_level_is_run.py`). The process then holds nothing of the old text, and no time of the import. To refuse every young file would refuse scripts that write a module and then import it.

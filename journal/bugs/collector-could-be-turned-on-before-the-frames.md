# Another thread could turn the collector on before the frames were taken

Known by reading at 90993cce, and never seen since the collector was held off. In Python 3.11 a collection inside `sys._current_frames` can deadlock.

- **Cause.** A thread could run between `gc.disable` and that call.
- **Fix.** Both are steps of one call into C, in `frames_of_threads`. It costs nothing. An audit hook of the user's, in Python, still lets a thread in.
- **Test.** `test_no_thread_can_turn_the_collector_on_as_the_main_frame_is_taken`.

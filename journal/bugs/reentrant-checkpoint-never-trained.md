# Layers in a reentrant checkpoint got no gradient
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Their `.grad` was None, with no error. With the model as the segment's input, torch blamed a `.grad()` that the user had not called.
- **Cause:** `autograd.grad` skips a node that leads to no tensor that it is asked about, and that node reaches its weights by a `backward()` of its own.
- **Fix:** It is asked about all of the graph's leaves, so every node runs. A step that fills `.grad` of a captured tensor, or that torch refuses as reentrant, raises `NotSerializable` with the remedy.
- **Cost:** Gradients of leaves that `fn` has made are computed, as `backward()` computes them. Reentrant checkpoints are refused, not differentiated.
- **Test:** `tests/answers/test_gradient_programs.py`, `test_what_would_lack_a_term_is_refused`

# A method that nothing calls made a count of objects an input

- **Found by:** an independent model tester.
- **How it showed:** `InputChanged` for items that count their instances, if a method that `fn` never calls named the count.
- **Cause:** Every method that no code names was taken to be called by a library.
- **Fix:** That holds only for a variable that the iterator's own code names, or in a class with a library's base for one that no constructor names.
- **Cost:** A setting is missed if the iterator changes it indirectly, and a library calls the method that reads it on a class with no base of its own.
- **Test:** `tests/answers/test_drawing.py`, the rows "counter that an unused method ..." and the next

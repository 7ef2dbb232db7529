# The last bits followed the number of workers, through an array's alignment

- **Found by:** an independent model tester, at b040fc4 (`bits_follow_the_number_of_workers`, `rows_of_a_tensor_have_other_bits`, `unaligned_model_other_bits`).
- **How it showed:** torch's products, and numpy's sums of unaligned data, had the serial bits on one layout and others on the next.
- **Cause:** An array that was alone in its page moved to a 64-byte boundary, and one that overlapped a neighbour did not.
- **Fix:** Every input array keeps its address modulo 64. Zeros before it in its buffer do that, so workers still share one copy. A copy that pickling has made is aligned. Keeping the offset out of the blocks would need nodes to store each block shifted, and was not built. A gathered view keeps the alignment of its rows, and its strides modulo the size of an element. Modulo the type's alignment was not enough: the random jobs showed other bits for complex numbers.
- **Cost:** The offset is part of the blocks. An equal array that is allocated anew at another offset is sent again. That can happen under 32 MB, where malloc's offsets vary. The same array, and checkpoints, are not affected. Small arrays take about 32 bytes more each.
- **Test:** `tests/answers/test_forms.py::test_an_array_keeps_its_form`

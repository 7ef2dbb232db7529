/* Reads a pickle's opcodes, and passes over their arguments, where any bytes may look like an opcode. */

#include "kernels.h"

enum { UNKNOWN = 0, BARE = 127 }; /* Otherwise the argument's bytes, or minus those of its length. */
enum { EMPTY_SET = 0x8f, FROZENSET = 0x91, BINFLOAT = 'G' };

/* All that protocol 5 writes, from `pickletools`. */
static const signed char ARGUMENTS[256] = {
    ['K'] = 1,     ['h'] = 1,     [0x80] = 1,    [0x82] = 1,    ['M'] = 2,     [0x83] = 2,    ['J'] = 4,
    ['j'] = 4,     [0x84] = 4,    ['G'] = 8,     [0x95] = 8,    ['C'] = -1,    [0x8a] = -1,   [0x8c] = -1,
    ['B'] = -4,    ['X'] = -4,    [0x8b] = -4,   [0x8d] = -8,   [0x8e] = -8,   [0x96] = -8,   ['('] = BARE,
    [')'] = BARE,  ['.'] = BARE,  ['0'] = BARE,  ['1'] = BARE,  ['N'] = BARE,  ['Q'] = BARE,  ['R'] = BARE,
    [']'] = BARE,  ['a'] = BARE,  ['b'] = BARE,  ['e'] = BARE,  ['s'] = BARE,  ['t'] = BARE,  ['u'] = BARE,
    ['}'] = BARE,  [0x81] = BARE, [0x85] = BARE, [0x86] = BARE, [0x87] = BARE, [0x88] = BARE, [0x89] = BARE,
    [0x8f] = BARE, [0x90] = BARE, [0x91] = BARE, [0x92] = BARE, [0x93] = BARE, [0x94] = BARE, [0x97] = BARE,
    [0x98] = BARE,
};

PyObject *find_sets_and_nans(PyObject *module, PyObject *frames) {
    int has_a_set = 0, has_a_nan = 0;
    uint64_t at = 0; /* A long text is a frame by itself. */
    for (Py_ssize_t number = 0; number < PyList_Size(frames); number++) {
        Py_buffer frame;
        if (PyObject_GetBuffer(PyList_GetItem(frames, number), &frame, PyBUF_ANY_CONTIGUOUS) < 0)
            return NULL;
        const unsigned char *bytes = frame.buf;
        uint64_t end = frame.len;
        while (at < end && !(has_a_set && has_a_nan)) {
            int opcode = bytes[at++], kind = ARGUMENTS[opcode], width = kind == BARE ? 0 : abs(kind);
            if (kind == UNKNOWN || at + width > end) {
                has_a_set = has_a_nan = 1;
                break;
            }
            has_a_set |= opcode == EMPTY_SET || opcode == FROZENSET;
            if (opcode == BINFLOAT && (bytes[at] & 0x7f) == 0x7f)
                has_a_nan |= !memcmp(bytes + at + 1, "\xf8\0\0\0\0\0\0", 7);
            uint64_t length = 0;
            for (int place = -kind; place > 0; place--)
                length = length << 8 | bytes[at + place - 1];
            at += width + length;
        }
        at -= end;
        PyBuffer_Release(&frame);
    }
    return PyErr_Occurred() ? NULL : Py_BuildValue("NN", PyBool_FromLong(has_a_set), PyBool_FromLong(has_a_nan));
}

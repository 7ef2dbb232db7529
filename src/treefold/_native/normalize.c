/* What adding +0.0 does to floats: -0.0 becomes +0.0, and a signalling NaN a quiet one. Really adding it would flush
   tiny values in a process where native code has left flush-to-zero on. */

#include "kernels.h"
#include <stdbool.h>

#define BLOCK 2048

/* The first loop has no branch, so it runs at the speed of memory. Few blocks need the second. */
#define NORMALIZE(name, Bits, mantissa_bits)                                                                           \
    static bool name(Bits *out, const Bits *source, npy_intp size) {                                                   \
        const Bits sign = (Bits)1 << (8 * sizeof(Bits) - 1), quiet = (Bits)1 << (mantissa_bits - 1);                   \
        const Bits infinity = sign - 2 * quiet;                                                                        \
        bool has_nan = false;                                                                                          \
        for (npy_intp start = 0; start < size; start += BLOCK) {                                                       \
            npy_intp stop = LESSER(start + BLOCK, size);                                                               \
            Bits odd = 0;                                                                                              \
            if (out != source)                                                                                         \
                memcpy(out + start, source + start, (stop - start) * sizeof(Bits));                                    \
            for (npy_intp i = start; i < stop; i++)                                                                    \
                odd |= (Bits)(out[i] & -out[i]) | (Bits)(infinity - (out[i] & (sign - 1)));                            \
            if (odd & sign)                                                                                            \
                for (npy_intp i = start; i < stop; i++) {                                                              \
                    bool is_nan = (out[i] & (sign - 1)) > infinity;                                                    \
                    has_nan |= is_nan;                                                                                 \
                    out[i] = out[i] == sign ? 0 : out[i] | (is_nan ? quiet : 0);                                       \
                }                                                                                                      \
        }                                                                                                              \
        return has_nan;                                                                                                \
    }

NORMALIZE(normalize_half, uint16_t, 10)
NORMALIZE(normalize_single, uint32_t, 23)
NORMALIZE(normalize_double, uint64_t, 52)

PyObject *normalize(PyObject *module, PyObject *arguments) {
    PyArrayObject *out, *source;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyArray_Type, &out, &PyArray_Type, &source))
        return NULL;
    int type = PyArray_TYPE(out);
    npy_intp nbytes = PyArray_NBYTES(out);
    if (!PyArray_ISCARRAY(out) || !PyArray_ISCARRAY_RO(source) || !PyArray_ISNUMBER(out) ||
        PyArray_TYPE(source) != type || PyArray_NBYTES(source) != nbytes)
        return PyErr_Format(PyExc_ValueError, "normalize needs two contiguous arrays of numbers that are alike");
    void *to = PyArray_DATA(out), *from = PyArray_DATA(source);
    bool has_nan = false;
    if (type == NPY_HALF)
        has_nan = normalize_half(to, from, nbytes / 2);
    else if (type == NPY_FLOAT || type == NPY_CFLOAT)
        has_nan = normalize_single(to, from, nbytes / 4);
    else if (type == NPY_DOUBLE || type == NPY_CDOUBLE)
        has_nan = normalize_double(to, from, nbytes / 8);
    else if (to != from)
        memcpy(to, from, nbytes);
    return PyBool_FromLong(has_nan);
}

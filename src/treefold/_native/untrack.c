/* Hides plain data from the garbage collector. Reference counts still free it. */

#include "kernels.h"

static int untrack_part(PyObject *part, void *kind) {
    int is_plain = PyList_CheckExact(part) || PyTuple_CheckExact(part) || PyObject_TypeCheck(part, kind);
    if (!(is_plain && PyObject_GC_IsTracked(part)))
        return 0;
    PyObject_GC_UnTrack(part);
    return ((traverseproc)PyType_GetSlot(Py_TYPE(part), Py_tp_traverse))(part, untrack_part, kind);
}

PyObject *untrack(PyObject *module, PyObject *arguments) {
    PyObject *root, *kind;
    if (!PyArg_ParseTuple(arguments, "OO!", &root, &PyType_Type, &kind))
        return NULL;
    untrack_part(root, kind);
    Py_RETURN_NONE;
}

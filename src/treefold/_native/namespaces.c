/* Tells whether anything has been assigned in a library's thousands of namespaces. */

#include "kernels.h"

/* It reads only the dict's table and the list. A loop in Python would write to each value's reference count. */
static Py_ssize_t match(PyObject *dict, PyObject *values, Py_ssize_t seen) {
    PyObject *value;
    for (Py_ssize_t place = 0, count = PyList_Size(values); PyDict_Next(dict, &place, NULL, &value);)
        if (seen == count || PyList_GetItem(values, seen++) != value)
            return -1;
    return seen;
}

PyObject *have_values(PyObject *module, PyObject *arguments) {
    PyObject *dicts, *values;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyList_Type, &dicts, &PyList_Type, &values))
        return NULL;
    Py_ssize_t seen = 0;
    for (Py_ssize_t i = 0; seen >= 0 && i < PyList_Size(dicts); i++) {
        PyObject *dict = PyList_GetItem(dicts, i);
#ifdef Py_GIL_DISABLED
        Py_BEGIN_CRITICAL_SECTION(dict);
#endif
        seen = PyDict_Check(dict) ? match(dict, values, seen) : -1;
#ifdef Py_GIL_DISABLED
        Py_END_CRITICAL_SECTION();
#endif
    }
    return PyBool_FromLong(seen == PyList_Size(values));
}

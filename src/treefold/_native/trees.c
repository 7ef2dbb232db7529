/* Proves by reference counts that nothing else can reach the parts of a value. See `_values/trees.py`. */

#include "kernels.h"

enum { OPAQUE, CONSTANT, OPEN }; /* what `roles` gives for a type */
enum { FAILED = -1, PROVED = 0, UNPROVED = 1 }; /* `tp_traverse` stops at anything but 0 */

#define DEEPEST 32
#define MOST_SHARED_PARTS 256 /* A longer tuple that every item holds would be read again for each. */

typedef struct {
    PyObject *roles, *count_weak_references, *left_out;
    Py_ssize_t widest, references;
    int allows_views, depth;
} Walk;

static int is_literal(PyObject *part) {
    return PyLong_CheckExact(part) || PyUnicode_CheckExact(part) || PyFloat_CheckExact(part) || part == Py_None ||
           PyBool_Check(part) || PyBytes_CheckExact(part);
}

/* Whether it equals its copy. */
static int is_plain_key(PyObject *key, int depth) {
    if (PyFloat_CheckExact(key))
        return !isnan(PyFloat_AsDouble(key));
    if (!PyTuple_CheckExact(key) || depth > DEEPEST)
        return is_literal(key);
    for (Py_ssize_t i = 0; i < PyTuple_Size(key); i++)
        if (!is_plain_key(PyTuple_GetItem(key, i), depth + 1))
            return 0;
    return 1;
}

/* It releases `number`. -1 if that is NULL. */
static long take_long(PyObject *number) {
    long value = number ? PyLong_AsLong(number) : -1;
    Py_XDECREF(number);
    return value;
}

static long role_of(PyObject *part, Walk *walk) {
    PyObject *kind = (PyObject *)Py_TYPE(part), *role = PyDict_GetItemWithError(walk->roles, kind);
    if (!role && !PyErr_Occurred())
        PyErr_SetObject(PyExc_KeyError, kind);
    return role ? PyLong_AsLong(role) : -1;
}

/* For a part that others hold too. */
static int prove_constant(PyObject *part, Walk *walk, int *room) {
    if (--*room < 0)
        return UNPROVED;
    if (is_literal(part))
        return PROVED;
    if (!PyTuple_CheckExact(part)) {
        long role = role_of(part, walk);
        return role < 0 ? FAILED : role != CONSTANT;
    }
    int verdict = PROVED;
    for (Py_ssize_t i = 0; !verdict && i < PyTuple_Size(part); i++)
        verdict = prove_constant(PyTuple_GetItem(part, i), walk, room);
    return verdict;
}

static int prove_part(PyObject *part, void *walk);

static int refute_key(PyObject *key, void *set) {
    return key != (PyObject *)Py_TYPE((PyObject *)set) && !is_plain_key(key, 0);
}

static int prove_contents(PyObject *holder, Walk *walk) {
    if (PyArray_CheckExact(holder)) {
        PyArrayObject *array = (PyArrayObject *)holder;
        int owns_memory = PyArray_CHKFLAGS(array, NPY_ARRAY_OWNDATA | NPY_ARRAY_WRITEABLE) && PyArray_ISONESEGMENT(array);
        return PyDataType_REFCHK(PyArray_DESCR(array)) || !(owns_memory || walk->allows_views);
    }
    int is_plain = PyList_CheckExact(holder) || PyTuple_CheckExact(holder) || PyAnySet_CheckExact(holder);
    if ((is_plain ? PyObject_Size(holder) : PyDict_Check(holder) ? PyDict_Size(holder) : 0) > walk->widest)
        return PROVED;
    PyObject *key;
    for (Py_ssize_t place = 0; PyDict_Check(holder) && PyDict_Next(holder, &place, &key, NULL);)
        if (!is_plain_key(key, 0))
            return UNPROVED;
    traverseproc traverse = (traverseproc)PyType_GetSlot(Py_TYPE(holder), Py_tp_traverse);
    if (!traverse)
        return PROVED;
    if (walk->depth == DEEPEST || (PyAnySet_Check(holder) && traverse(holder, refute_key, holder)))
        return UNPROVED;
    walk->depth++;
    int verdict = traverse(holder, prove_part, walk);
    walk->depth--;
    return verdict;
}

static int prove_left_out(PyObject *part, Walk *walk) {
    PyObject *id = PyLong_FromVoidPtr(part);
    int is_left_out = id ? PySet_Contains(walk->left_out, id) : -1;
    Py_XDECREF(id);
    return is_left_out < 0 ? FAILED : !is_left_out;
}

static int prove_part(PyObject *part, void *argument) {
    Walk *walk = argument;
    if (is_literal(part))
        return PROVED;
    if (Py_REFCNT(part) > (walk->depth == 1 ? walk->references : 1)) {
        int room = MOST_SHARED_PARTS, verdict = prove_constant(part, walk, &room);
        return verdict == UNPROVED ? prove_left_out(part, walk) : verdict;
    }
    if (!(PyList_CheckExact(part) || PyDict_CheckExact(part) || PyTuple_CheckExact(part))) {
        long role = role_of(part, walk);
        if (role != OPEN)
            return role < 0 ? FAILED : role != CONSTANT;
        long weak = take_long(PyObject_CallFunctionObjArgs(walk->count_weak_references, part, NULL));
        if (weak)
            return weak < 0 ? FAILED : UNPROVED;
    }
    return prove_contents(part, walk);
}

PyObject *is_a_tree(PyObject *module, PyObject *arguments) {
    PyObject *root;
    Walk walk = {.depth = 0};
    if (!PyArg_ParseTuple(arguments, "O!OO!npOn", &PyDict_Type, &walk.roles, &walk.count_weak_references,
                          &PySet_Type, &walk.left_out, &walk.references, &walk.allows_views, &root, &walk.widest))
        return NULL;
    long role = role_of(root, &walk);
    int verdict = role < 0 ? FAILED : role == OPEN ? prove_contents(root, &walk) : UNPROVED;
    return verdict == FAILED ? NULL : PyBool_FromLong(verdict == PROVED);
}

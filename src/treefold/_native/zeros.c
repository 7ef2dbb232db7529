/* Zeros that cost nothing: pages of np.zeros stay absent until they are written to, and absent pages are not read. */

#include "kernels.h"
#include <stdbool.h>
#include <sys/mman.h>
#include <unistd.h>

#define LAZY_BYTES (32 << 20) /* from here on, malloc would give an ordinary program fresh pages too */
#define ENTRIES_A_READ 512
#define PRESENT_OR_SWAPPED (3ull << 62)
#define SKIPPED_SHARE 16 /* inside a long run, so small a share of its length is taken on trust */

static PyDataMemAllocator usual;
static PyDataMem_Handler handler = {"treefold", 1};

/* A worker's heap keeps its pages, so calloc would write every zero. */
static void *lazy_calloc(void *context, size_t count, size_t itemsize) {
    size_t nbytes, page = getpagesize();
    if (__builtin_mul_overflow(count, itemsize, &nbytes) || nbytes < LAZY_BYTES)
        return usual.calloc(context, count, itemsize);
    char *block = usual.malloc(context, nbytes);
    if (!block)
        return NULL;
    size_t head = -(uintptr_t)block % page, body = (nbytes - head) / page * page;
    memset(block, 0, head);
    memset(block + head + body, 0, nbytes - head - body);
    if (madvise(block + head, body, MADV_DONTNEED)) /* the pages are locked */
        memset(block + head, 0, body);
    return block;
}

PyObject *keep_zeros_lazy(PyObject *module, PyObject *nothing) {
    usual = ((PyDataMem_Handler *)PyCapsule_GetPointer(PyDataMem_DefaultHandler, "mem_handler"))->allocator;
    handler.allocator = usual;
    handler.allocator.calloc = lazy_calloc;
    PyObject *capsule = PyCapsule_New(&handler, "mem_handler", NULL);
    PyObject *before = capsule ? PyDataMem_SetHandler(capsule) : NULL;
    Py_XDECREF(capsule);
    if (!before)
        return NULL;
    Py_DECREF(before);
    Py_RETURN_NONE;
}

/* Only there does an absent page read as zeros. One of a file has the file's bytes. */
static bool is_on_the_heap(PyArrayObject *array) {
    while (PyArray_BASE(array) && PyArray_Check(PyArray_BASE(array)))
        array = (PyArrayObject *)PyArray_BASE(array);
    PyObject *capsule = PyArray_HANDLER(array);
    return PyArray_CHKFLAGS(array, NPY_ARRAY_OWNDATA) && capsule &&
           (capsule == PyDataMem_DefaultHandler || PyCapsule_GetPointer(capsule, "mem_handler") == &handler);
}

typedef struct {
    int fd; /* negative if every page has to be read */
    uintptr_t first, stop;
    uint64_t entries[ENTRIES_A_READ];
} Pagemap;

static bool is_absent(Pagemap *map, uintptr_t page) {
    if (map->fd >= 0 && page >= map->stop) {
        ssize_t nbytes = pread(map->fd, map->entries, sizeof map->entries, page * sizeof(uint64_t));
        map->first = page;
        map->stop = page + GREATER(nbytes, 0) / sizeof(uint64_t);
    }
    return page < map->stop && !(map->entries[page - map->first] & PRESENT_OR_SWAPPED);
}

static bool is_zero(const char *bytes, size_t nbytes) {
    static const char zeros[4096];
    for (size_t done = 0; done < nbytes; done += sizeof zeros)
        if (memcmp(bytes + done, zeros, LESSER(sizeof zeros, nbytes - done)))
            return false;
    return true;
}

PyObject *find_nonzero(PyObject *module, PyObject *arguments) {
    PyArrayObject *array;
    Pagemap map = {0};
    if (!PyArg_ParseTuple(arguments, "O!i", &PyArray_Type, &array, &map.fd))
        return NULL;
    if (!PyArray_IS_C_CONTIGUOUS(array))
        return PyErr_Format(PyExc_ValueError, "the array is not contiguous");
    if (!is_on_the_heap(array))
        map.fd = -1;
    uintptr_t base = (uintptr_t)PyArray_DATA(array), page = getpagesize();
    int64_t nbytes = PyArray_NBYTES(array), count = 0, absent_bytes = 0;
    int64_t *bounds = malloc((nbytes / page + 4) * sizeof(int64_t));
    if (!bounds)
        return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    for (int64_t start = 0, stop; start < nbytes; start = stop) {
        stop = LESSER((int64_t)(start + page - (base + start) % page), nbytes);
        bool is_missing = is_absent(&map, (base + start) / page);
        absent_bytes += is_missing * (stop - start);
        if (is_missing || is_zero((char *)base + start, stop - start))
            continue;
        if (!count || bounds[count - 1] != start) {
            bounds[count] = start;
            count += 2;
        }
        stop = LESSER(stop + (int64_t)((stop - bounds[count - 2]) / SKIPPED_SHARE / page * page), nbytes);
        bounds[count - 1] = stop;
    }
    Py_END_ALLOW_THREADS
    PyObject *result = Py_BuildValue("y#L", bounds, count * sizeof(int64_t), (long long)absent_bytes);
    free(bounds);
    return result;
}

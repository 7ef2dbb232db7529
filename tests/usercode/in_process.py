"""Drives a packed job through a Runner in the test's own process, on a schedule that the test chooses."""

import os

from treefold._core import tree
from treefold._libc import memfd_create
from treefold._usercode.pack import pack
from treefold._usercode.runner import Runner
from treefold._usercode.serial import NO_INITIAL


def packed(fn, op, items, initial=NO_INITIAL, snapshot=False, workers=2, threads=1):
    job = pack(fn, op, items, initial=initial, snapshot=snapshot, threads_per_worker=threads, workers=workers)
    if snapshot:
        job.detach()
    return job


class Loaded:
    def __init__(self, job):
        self.job = job
        self._files = [memfd_create("input") for _ in job.buffers]
        for fd, buffer in zip(self._files, job.buffers, strict=True):
            with open(fd, "wb", closefd=False) as file:
                file.write(buffer)
        self.runner = Runner([[(fd, 0, buffer.nbytes)] for fd, buffer in zip(self._files, job.buffers, strict=True)])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.released = self.runner.close()
        for fd in self._files:
            os.close(fd)

    def partial(self, span, most=4):
        size = self.job.page_items
        if tree.length(span) <= min(most, size or most):
            page = memoryview(b"".join(self.job.page(span[0] // size))) if size else None
            encoded = self.runner.fold(*span, page)
        else:
            encoded = self.runner.merge(*(self.partial(child, most) for child in tree.children(span)), span)
        out = memoryview(bytearray(encoded.form.nbytes))
        encoded.write_into(out)
        return out

    def result(self, most=4):
        return self.job.finish(self.partial((0, self.job.count), most))


def run(fn, op, items, *, initial=NO_INITIAL, most=4):
    with Loaded(packed(fn, op, items, initial)) as loaded:
        return loaded.result(most)

"""Programs run as they would in a loop, although a tracer follows them."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.usercode.test_programs_builds import compile_to

MIND_A_TRACER = {
    "a debugger": "long ptrace(int, ...); int main() { return ptrace(0, 0, 0, 0) ? 1 : 7; }",
    "setuid": "int geteuid(); int main(int n, char **a, char **e) { return geteuid() % 9 + !*e + *a[1]; }",
}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize("wrapper", [(), ("setpriv", "--bounding-set=-all", "--inh-caps=-all")])
@pytest.mark.parametrize("kind", MIND_A_TRACER)
def test_a_program_that_a_tracer_would_hinder_is_let_go(site, tmp_path, kind, wrapper):
    program = compile_to(tmp_path / "program", MIND_A_TRACER[kind])
    if kind == "setuid":
        os.chown(program, 54321, -1), os.chmod(program, 0o4755)
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nexec {" ".join(wrapper)} {sys.executable} "$@"')
    python.chmod(0o755)  # A worker with fewer rights than its caller has a filter.
    site.node(*wrapper)
    caller = site.caller(SimpleNamespace(python=python))
    for command in (f"exec {program} 7", f"{program} 7; exit $?"):
        assert caller(f"call(lambda _: {{os.system({command!r}) >> 8}})") == {subprocess.call(command, shell=True)}


def test_the_script_of_a_setgid_interpreter_gets_only_its_own_arguments(site, tmp_path):
    os.chmod(interpreter := compile_to(tmp_path / "interpreter", "int main(int count) { return count; }"), 0o2755)
    (script := tmp_path / "script").write_text(f"#!{interpreter} -x\n")
    script.chmod(0o755)
    site.node()
    caller = site.caller(SimpleNamespace(python=sys.executable))
    assert caller(f"call(lambda _: {{os.system('{script} shot') >> 8}})") == {4}

"""Finds the variables that a program's text sets from its rank or its number of ranks. This guess only refuses."""

import ast
import contextlib
import linecache
import re
from collections.abc import Iterable
from pathlib import PurePath

Scope = tuple[str, ...]
"""A file, and the names of the classes and functions that lead to a place in it."""
_PLACE = re.compile(r"(get_?)?(rank|size|coords|cart_rank)", re.IGNORECASE)
_COMMUNICATOR = re.compile(r"(?!.*comm_self).*(comm|world)(?![a-z])|.*communicator", re.IGNORECASE)
_MAKES_A_COMMUNICATOR = re.compile(r"COMM_WORLD|Dup|Split(_type)?|Create_(cart|graph)|Sub")
_COLLECTIVE = re.compile(r"(all|data_)?(gatherv?|reduce)|bcast", re.IGNORECASE)
_FILLS = ("append", "extend", "add", "update")
GIVEN = "<given>"
"""As a variable's name: a default of the scope's function, or the `fn` of a call that it makes with ranks."""
_MAKE_AN_OBJECT = ("__init__", "__post_init__")


class ByRank:
    def __init__(self, files: Iterable[str], *, has_setup: bool) -> None:
        """With `has_setup`, a function that sets a global or an attribute may be run by the ranks."""
        self.variables: set[tuple[Scope, str]] = set()
        """A class's scope has its own, and its objects' attributes and properties."""
        self._calls, self._communicators, self._has_setup = set[str](), set[str](), has_setup
        self._locals: dict[Scope, set[str]] = {}
        self._first_set: dict[tuple[Scope, str], int] = {}
        """By its scope and its text, the line that first gives a target something else than None."""
        trees = {}
        for file in files:
            with contextlib.suppress(SyntaxError, ValueError):
                trees[file] = ast.parse("".join(linecache.getlines(file)))
        imports = (it for each in trees.values() for it in ast.walk(each) if isinstance(it, ast.Import))
        own = {part for file in trees for part in PurePath(file).with_suffix("").parts[-2:]}
        self._libraries = {
            it.asname or it.name for each in imports for it in each.names if own.isdisjoint(it.name.split("."))
        }
        for file, tree in [*trees.items()] * 3:  # A name may be used before the text that sets it.
            self._follow(tree, (file,))

    def _follow(self, node: ast.AST, scope: Scope) -> None:
        match node:
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                is_given = self._depends(node.args, scope)
                self._locals[scope := (*scope, node.name)] = _locals_of(node)
                self.variables |= {(scope, GIVEN)} if is_given else set()
            case ast.ClassDef():
                self._locals[scope := (*scope, node.name)] = set()
            case ast.Assign(targets, value):
                for name in _set_by([node]):
                    self._first_set.setdefault((scope, name), node.lineno)
                for target in targets:
                    self._assign(target, value, scope)
            case (
                ast.AnnAssign(target, _, ast.expr() as value) | ast.AugAssign(target, _, value) | ast.For(target, value)
            ):
                self._assign(target, value, scope)
            case ast.Expr(ast.Call(ast.Attribute(target, name), [value])) if name in _FILLS:
                self._assign(target, value, scope)
            case ast.If(test, first, second):  # If nothing else sets a variable, it only tells who does the work.
                for name, target in (_set_by(first) | _set_by(second)).items():
                    had_a_value = self._first_set.get((scope, name), node.lineno) < node.lineno
                    if had_a_value or name in _set_by(first).keys() & _set_by(second):
                        self._assign(target, test, scope)
            case ast.ImportFrom(_, names):
                self.variables |= {(scope, it.asname or it.name) for it in names if self._is_a_global(it.name)}
            case ast.Return(ast.expr() as value) if self._depends(value, scope):
                self._calls.add(scope[-1])
                self.variables |= {(scope[:-1], scope[-1])} if self._class_of(scope) else set()
            case ast.Expr(ast.Call(ast.Attribute(_, name), buffers)) if _COLLECTIVE.fullmatch(name):
                filled = buffers[:1] if name == "Bcast" else buffers[1:2]
                self.variables -= {self._variable(each, scope) for it in filled for each in ast.walk(it)}
        for child in ast.iter_child_nodes(node):
            if not isinstance(child, ast.expr):
                self._follow(child, scope)
            elif any(self._depends(each, scope) for each in _mapped_by_ranks(child)):
                self.variables.add((scope, GIVEN))

    def _assign(self, target: ast.expr, value: ast.expr, scope: Scope) -> None:
        if isinstance(target, ast.Tuple | ast.List):
            is_paired = isinstance(value, ast.Tuple) and len(value.elts) == len(target.elts)
            for at, each in enumerate(target.elts):
                self._assign(each, value.elts[at] if isinstance(value, ast.Tuple) and is_paired else value, scope)
            return
        variable = self._variable(target, scope)
        is_own = variable[0] == scope or scope[-1] in _MAKE_AN_OBJECT
        if _MAKES_A_COMMUNICATOR.fullmatch(_last_name_of(value)):
            self._communicators.add(ast.unparse(target))
        elif self._depends(value, scope) and (is_own or not self._has_setup):
            self.variables.add(variable)
        elif variable[0] == scope and _COLLECTIVE.fullmatch(_last_name_of(value)):
            self.variables.discard(variable)

    def _depends(self, node: ast.AST, scope: Scope) -> bool:
        match node:
            case ast.IfExp(_, value, ast.Constant(None)) | ast.IfExp(_, ast.Constant(None), value):
                return self._depends(value, scope)  # Rank 0 has the whole.
            case ast.Lambda():
                return any(self._depends(each, scope) for each in node.args.defaults)
            case ast.Constant("Get_rank" | "Get_size"):  # as for `getattr`
                return True
            case ast.Attribute(owner, "Get_rank"):
                return "COMM_SELF" not in ast.unparse(owner)
            case ast.Call(ast.Attribute(ast.Name(owner), name)) if owner in self._libraries and name in self._calls:
                pass  # It only has the name of the script's function.
            case ast.Call(ast.Name(name) | ast.Attribute(_, name)) if (
                _COLLECTIVE.fullmatch(name) or name in self._calls
            ):
                return not _COLLECTIVE.fullmatch(name)
            case ast.Attribute(owner, name) if _PLACE.fullmatch(name) and self._is_a_communicator(owner):
                return True
            case ast.Attribute(ast.Name(owner), name) if self._is_a_global(name, owner):
                return True
            case ast.Name() | ast.Attribute() if self._variable(node, scope) in self.variables:
                return True
        return any(self._depends(each, scope) for each in ast.iter_child_nodes(node))

    def _is_a_communicator(self, node: ast.expr) -> bool:
        return (text := ast.unparse(node)) in self._communicators or bool(_COMMUNICATOR.match(text))

    def _is_a_global(self, name: str, module: str = "") -> bool:
        return any(it == name and len(at) == 1 and at[0].endswith(f"{module}.py") for at, it in self.variables)

    def _variable(self, node: ast.AST, scope: Scope) -> tuple[Scope, str]:
        """That which it names, or of which it names a part."""
        match node:
            case ast.Attribute(ast.Name("self"), name) if kind := self._class_of(scope):
                return kind, name
            case ast.Subscript(whole) | ast.Attribute(whole) | ast.Starred(whole) if isinstance(node.ctx, ast.Store):
                return self._variable(whole, scope)
            case ast.Name(name):
                is_a_member = isinstance(node.ctx, ast.Store) and not self._locals.get(scope, True)
                homes = (scope[:at] for at in range(len(scope), 1, -1) if name in self._locals[scope[:at]])
                return scope if is_a_member else next(homes, scope[:1]), name
        return (), ""

    def _class_of(self, scope: Scope) -> Scope:
        """Of a method."""
        return scope[:-1] if len(scope) > 2 and not self._locals[scope[:-1]] else ()


def _last_name_of(node: ast.expr) -> str:
    return str(getattr(node.func if isinstance(node, ast.Call) else node, "attr", ""))


def _set_by(branch: list[ast.stmt]) -> dict[str, ast.expr]:
    """Its targets by their text, but for those that it sets to None."""
    steps = (each for each in branch if isinstance(each, ast.Assign) and ast.unparse(each.value) != "None")
    return {ast.unparse(target): target for each in steps for target in each.targets}


def _mapped_by_ranks(node: ast.expr) -> list[ast.expr]:
    calls = (each for each in ast.walk(node) if isinstance(each, ast.Call))
    return [fn for each in calls if any(it.arg == "ranks_per_worker" for it in each.keywords) for fn in each.args[:1]]


def _locals_of(function: ast.FunctionDef | ast.AsyncFunctionDef) -> set[str]:
    """It is never empty, unlike a class's."""
    nodes = [*ast.walk(function)]
    names = {each.id for each in nodes if isinstance(each, ast.Name) and isinstance(each.ctx, ast.Store)}
    names |= {each.arg for each in nodes if isinstance(each, ast.arg)}
    return {"", *names} - {name for each in nodes if isinstance(each, ast.Global) for name in each.names}

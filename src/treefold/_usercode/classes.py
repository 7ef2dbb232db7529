"""Classes that cannot be imported, such as a script's own: defined once a job, and named by a token from then on.

If a result carried its class by value, loading it would replace the methods of the caller's class with copies
that see frozen globals, and every partial would carry whatever those methods capture.
"""

import secrets
import weakref
from typing import Any

from treefold._values import classes

_tokens: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()
_classes: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()
_defined_by_a_driver: weakref.WeakSet[type] = weakref.WeakSet()


def token_for(kind: type) -> str:
    token = _tokens.setdefault(kind, secrets.token_hex(8))
    _classes[token] = kind
    return token


def adopt_class(token: str, kind: type) -> None:
    _tokens[kind] = token
    _classes[token] = kind
    _defined_by_a_driver.add(kind)


def class_named(token: str) -> type:
    return _classes[token]


class ResultPickler(classes.ResultPickler):
    """Pickles what a worker sends back."""

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, type) and obj in _defined_by_a_driver:
            return class_named, (_tokens[obj],)
        return super().reducer_override(obj)

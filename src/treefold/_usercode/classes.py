"""Classes that cannot be imported, such as a script's own: defined once a job, and named by a token from then on.

By value, every page and every partial would carry whatever the class's methods capture.
"""

import secrets
import weakref

from treefold._values.classes import known_to_the_driver

_tokens: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()
_classes: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()


def token_for(kind: type) -> str:
    token = _tokens.setdefault(kind, secrets.token_hex(8))
    _classes[token] = kind
    return token


def adopt_class(token: str, kind: type) -> None:
    _tokens[kind] = token
    _classes[token] = kind
    known_to_the_driver[kind] = class_named, (token,)


def class_named(token: str) -> type:
    return _classes[token]

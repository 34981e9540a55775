"""`at=`: reading the tree as it was at an earlier time."""

from collections.abc import Callable
from datetime import datetime
from functools import wraps
from typing import Any, TypeVar, cast

from fsspec.spec import _Cached

from . import _native

When = str | datetime
Method = TypeVar("Method", bound=Callable[..., Any])


def instant(when: When) -> str:
    """The same in RFC 3339. A `datetime` without a zone is in local time, as elsewhere in Python."""
    if isinstance(when, datetime):
        when = when.astimezone(when.tzinfo).isoformat()
    if not isinstance(when, str):
        raise TypeError(f'`at` must be a datetime, or a text such as "10m ago", not {type(when).__name__}')
    return _native.instant(when)


class FixingInstant(_Cached):
    """fsspec shares and pickles a file system by its arguments, so "10m ago" must first become one instant."""

    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        if options.get("at") is not None:
            options |= {"at": instant(options["at"]), "skip_instance_cache": True}
        return super().__call__(*arguments, **options)


def taking_at(method: Method) -> Method:
    """Lets one call have `at`."""

    @wraps(method)
    def call(fs: Any, *arguments: Any, at: When | None = None, **options: Any) -> Any:
        return method(fs if at is None else fs.at(at), *arguments, **options)

    return cast(Method, call)

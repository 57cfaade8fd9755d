"""Secrets that were given in the wrong place. Errors end up in logs, so none repeats one."""

from __future__ import annotations

import os
import re
from pathlib import Path

from .errors import Invalid

_LONGEST_QUOTED = 31
_HEX = re.compile(r"(?:0x)?[0-9a-fA-F-]{16,}")
_BASE64 = re.compile(r"(?=.*[a-z])(?=(?:[^A-Z]*[A-Z]){4})[\w+/=\r\n-]{16,}", re.ASCII)


def quoted(value: str) -> str:
    return repr(value) if len(value) <= _LONGEST_QUOTED else f"a text of {len(value)} characters"


def secret_file(path: str | os.PathLike[str]) -> Path:
    """Raises `Invalid` if `path` seems to be the secret itself, which `OSError` would quote."""
    file = Path(os.fsdecode(path))
    found = next((each for each in (file, *file.parents) if os.path.exists(each)), None)
    rest = str(file.relative_to(found) if found else file).strip()
    if "-----BEGIN" in rest or _HEX.fullmatch(rest) or _BASE64.fullmatch(rest):
        raise Invalid("there is no such file; if this is the secret itself, give its file's path")
    return file

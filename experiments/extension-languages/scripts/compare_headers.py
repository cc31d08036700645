"""Prints the declarations that differ between consecutive server header directories.

Usage: compare_headers.py C_SOURCE HEADER_DIRECTORY...
It compares each function, variable and hook that C_SOURCE names, and each struct in STRUCT_NAMES.
"""

import difflib
import re
import sys
from itertools import pairwise
from pathlib import Path

STRUCT_NAMES = [
    "TableAmRoutine",
    "TableScanDescData",
    "IndexFetchTableData",
    "SnapshotData",
    "TupleTableSlot",
    "TupleTableSlotOps",
    "HeapTupleTableSlot",
    "BufferHeapTupleTableSlot",
    "HeapTupleData",
    "HeapTupleHeaderData",
    "TupleDescData",
    "TM_FailureData",
    "RelationData",
    "ResultRelInfo",
    "BitmapHeapScanState",
    "QueryDesc",
    "PGPROC",
    "Port",
]


def read_headers(directory):
    text = "\n".join(path.read_text(errors="replace") for path in sorted(directory.rglob("*.h")))
    text = re.sub(r"/\*.*?\*/", "", text, flags=re.S).replace("\\\n", "")
    return " ".join(re.sub(r"^\s*#.*|PGDLLIMPORT", "", text, flags=re.M).split())


def list_declarations(text, names):
    declarations = {}
    pattern = (
        r"(?:extern|static inline|typedef) ([^;{}(]*?(?:\(\*)?(\w+)(?:\)? ?\([^;{}]*|\[\])?) ?[;{]"
    )
    for match in re.finditer(pattern, text):
        if match[2] in names and match[2] not in STRUCT_NAMES:
            declarations[match[2]] = [match[0].replace("const ", "").rstrip(" ;{")]
    for name in STRUCT_NAMES:
        start = end = text.index(f"struct {name} {{") + len(name) + 9
        depth = 1
        while depth:
            depth += {"{": 1, "}": -1}.get(text[end], 0)
            end += 1
        fields = text[start : end - 1].replace("struct ", "").split(";")
        declarations[name] = [field.strip() for field in fields]
    return declarations


def main():
    names = set(re.findall(r"\w+", Path(sys.argv[1]).read_text()))
    directories = map(Path, sys.argv[2:])
    releases = [(path.name, list_declarations(read_headers(path), names)) for path in directories]
    for (old_name, old), (new_name, new) in pairwise(releases):
        print(f"== {old_name} -> {new_name}")
        for name in sorted(old | new):
            lines = difflib.unified_diff(old.get(name, []), new.get(name, []), n=0, lineterm="")
            if changes := [line for line in list(lines)[2:] if line[0] in "+-"]:
                print(name, *changes, sep="\n    ")


main()

#!/usr/bin/python3
"""Print the package's module _structs.py: the constants and structures of mpdgram_types.h."""

import re
from pathlib import Path

HEADER_PATH = Path(__file__).resolve().parents[2] / "include" / "mpdgram" / "mpdgram_types.h"
PREAMBLE = '''\
"""The constants and structures of mpdgram/mpdgram_types.h. Written by generate_structs.py."""

import ctypes
'''
LIMITS = {
    "UINT32_MAX": "2**32 - 1",
    "UINT64_MAX": "2**64 - 1",
    "INT64_MAX": "2**63 - 1",
    "INT64_MIN": "-(2**63)",
}


def convert_constant(value: str) -> str:
    return LIMITS.get(value, re.sub(r"INT64_C\((\d+)\)", r"\1", value).removeprefix("MPDGRAM_"))


def convert_type(c_type: str, aliases: dict[str, str]) -> str:
    """Return the ctypes expression for `c_type`, which has no qualifiers or spaces."""
    if c_type == "char*":
        return "ctypes.c_char_p"
    if c_type.endswith("*"):
        return f"ctypes.POINTER({convert_type(c_type[:-1], aliases)})"
    name = aliases.get(c_type, c_type)
    if "mpdgram_" in name:
        return name
    return "ctypes.c_" + re.sub(r"(\d)_t$", r"\1", name.replace("void", "char"))


def generate_class(name: str, body: str, aliases: dict[str, str]) -> list[str]:
    """Return the lines of the class `name`, after those of its members' anonymous structures."""
    lines = []
    for nested in re.finditer(r"struct \{(.*?)\} (\w+);", body, re.S):
        lines += generate_class(f"_{name}_{nested[2]}", nested[1], aliases)
        body = body.replace(nested[0], f"_{name}_{nested[2]} {nested[2]};")
    lines.append(f"\n\nclass {name}(ctypes.Structure):\n    _fields_ = [")
    for c_type, member, size in re.findall(r"(\w[\w* ]*) (\w+)(?:\[(\w+)\])?;", body):
        member_type = convert_type(c_type.replace(" ", ""), aliases)
        size_suffix = f" * {convert_constant(size)}" if size else ""
        lines.append(f'        ("{member}", {member_type}{size_suffix}),')
    return [*lines, "    ]"]


def generate_module(header: str) -> str:
    header = re.sub(r"//.*|\bconst\b", "", header)
    aliases = {alias: name for name, alias in re.findall(r"^typedef (\w+) (\w+);", header, re.M)}
    lines = [PREAMBLE]
    for name, value in re.findall(r"^#define MPDGRAM_(\w+) ([\w()]+) *$", header, re.M):
        lines.append(f"{name} = {convert_constant(value)}")
    for name, body in re.findall(r"^typedef struct (\w+) \{(.*?)^\}", header, re.M | re.S):
        lines += generate_class(name, body, aliases)
    return "\n".join(lines)


if __name__ == "__main__":
    print(generate_module(HEADER_PATH.read_text()))

"""The Python declarations, the C header and the library's symbols must agree."""

import ctypes
import os
import re
import subprocess
import sys
import typing
from pathlib import Path

import pytest

import mpdgram
from mpdgram import _structs
from mpdgram.datagram import SendOptions, encode_send_options

# Each enumeration, the prefix of its C constants, and the noun in its mpdgram_get_*_name function.
ENUMERATIONS = [
    (mpdgram.ErrorCode, "CODE", "error_code"),
    (mpdgram.Priority, "PRIORITY", "priority"),
    (mpdgram.Profile, "PROFILE", "profile"),
    (mpdgram.SchedulerKind, "SCHEDULER", "scheduler"),
    (mpdgram.CongestionKind, "CONGESTION", "congestion"),
    (mpdgram.ReorderKind, "REORDER", "reorder"),
    (mpdgram.Outcome, "OUTCOME", "outcome"),
    (mpdgram.RefusalReason, "REFUSAL", "refusal_reason"),
    (mpdgram.ResetReason, "RESET", "reset_reason"),
    (mpdgram.RejectionReason, "REJECTION", "rejection_reason"),
    (mpdgram.PathStatus, "PATH", "path_status"),
    (mpdgram.DropReason, "DROP", "drop_reason"),
]


def list_expected_values():
    """Yields each C expression with the value that the Python package assumes for it."""
    for name, value in vars(_structs).items():
        if name.startswith("mpdgram_"):
            yield f"sizeof({name})", ctypes.sizeof(value)
            for member, _ in value._fields_:
                yield f"offsetof({name}, {member})", getattr(value, member).offset
                yield f"sizeof((({name}*)0)->{member})", getattr(value, member).size
        elif isinstance(value, int):
            yield f"(uint64_t)MPDGRAM_{name}", f"{value % 2**64}u"
    for enumeration, prefix, _ in ENUMERATIONS:
        for member in enumeration:
            yield f"MPDGRAM_{prefix}_{member.name}", member.value


def test_layouts_and_constants_match_c_header(include_directory):
    source = "#include <mpdgram/mpdgram.h>\n" + "".join(
        f'_Static_assert({expression} == {value}, "{expression}");\n'
        for expression, value in list_expected_values()
    )
    command = ["cc", "-std=c11", "-pedantic-errors", "-fsyntax-only", "-I", include_directory]
    subprocess.run([*command, "-xc", "-"], input=source, text=True, check=True)


def test_generated_structures_are_current(include_directory):
    generator = include_directory.parent / "bindings" / "python" / "generate_structs.py"
    expected_text = subprocess.check_output([sys.executable, generator], text=True)
    assert Path(_structs.__file__).read_text() == expected_text


def test_packed_send_options_match_c_structure():
    packed_options = encode_send_options(SendOptions(0, 7, 2, 0.5, 3, 9, 4), 0)
    options = _structs.mpdgram_send_options.from_buffer_copy(packed_options)
    values = [getattr(options, name) for name, _ in options._fields_]
    assert values == [ctypes.sizeof(options), 7, 2, 500_000_000, 3_000_000_000, 9, 4]


@pytest.mark.parametrize("enumeration, noun", [(entry[0], entry[2]) for entry in ENUMERATIONS])
def test_enumeration_has_exactly_the_values_of_the_library(enumeration, noun):
    get_name = ctypes.CDLL(os.environ["MPDGRAM_LIBRARY"])[f"mpdgram_get_{noun}_name"]
    get_name.restype = ctypes.c_char_p
    names = [get_name(value).decode().replace("-", "_") for value in range(len(enumeration) + 1)]
    assert names == [member.name.lower() for member in enumeration] + ["invalid"]


@pytest.mark.parametrize(
    "header_name", ["client.h", "gateway.h", "policy.h", "robot.h", "statistics.h"])
def test_classes_have_the_members_of_the_cpp_structures(include_directory, header_name):
    header = re.sub("//.*", "", (include_directory / "mpdgram" / header_name).read_text())
    structures = re.findall(r"^struct (\w+) \{(.*?)^\};", header, re.M | re.S)
    assert structures
    for name, body in structures:
        member_names = re.findall(r"(\w+)(?:\{\}| = .*)?;", body)
        assert set(typing.get_type_hints(getattr(mpdgram, name))) == set(member_names)


def test_library_exports_exactly_the_functions_of_the_public_headers(include_directory):
    headers = "".join(path.read_text() for path in include_directory.glob("mpdgram/*.h"))
    pattern = r"^(?!inline|template|.*constexpr)[\w\[][^=(\n]* (\w+)\("
    declared_names = set(re.findall(pattern, headers, re.M))
    symbols = subprocess.check_output(
        ["nm", "--dynamic", "--defined-only", "--demangle", os.environ["MPDGRAM_LIBRARY"]],
        text=True,
    )
    assert set(re.findall(r"^\w+ [^A] (?:mpdgram::)?(\w+)", symbols, re.M)) == declared_names


def test_package_metadata_has_the_version_of_the_library(include_directory):
    metadata = (include_directory.parent / "bindings" / "python" / "pyproject.toml").read_text()
    assert f'version = "{mpdgram.__version__}"' in metadata

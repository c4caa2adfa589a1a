"""scripts/check-abi.sh on edited copies of the headers."""

import os
import shutil
import subprocess

import pytest


@pytest.mark.parametrize(
    "old_text, new_text, is_compatible",
    [
        ("#pragma once", "#pragma once", True),
        ("} mpdgram_send_rate;", "double extra; } mpdgram_send_rate;", True),
        ("} mpdgram_gateway_address;", "int extra; } mpdgram_gateway_address;", True),
        ("MPDGRAM_PRIORITY_LOW }", "MPDGRAM_PRIORITY_LOW, MPDGRAM_PRIORITY_EXTRA }", True),
        ("} mpdgram_payload;", "int extra; } mpdgram_payload;", False),
        ("} mpdgram_peer;", "int extra; } mpdgram_peer;", False),
        ("int64_t min_rtt_ns;", "int64_t extra; int64_t min_rtt_ns;", False),
        ("uint64_t bytes_in_flight;", "", False),
        ("int64_t min_rtt_ns;", "double min_rtt_ns;", False),
        ("uint64_t sent;\n  uint64_t acknowledged;", "uint64_t acknowledged, sent;", False),
        ("MPDGRAM_RESET_TIMEOUT,", "MPDGRAM_RESET_EXTRA, MPDGRAM_RESET_TIMEOUT,", False),
        ("MPDGRAM_MAX_PAYLOAD_SIZE 262208", "MPDGRAM_MAX_PAYLOAD_SIZE 524288", False),
        ("int mpdgram_get_descriptor(", "int mpdgram_get_descriptor(int extra, ", False),
    ],
)
def test_only_additions_pass(include_directory, tmp_path, old_text, new_text, is_compatible):
    shutil.copytree(include_directory, tmp_path, dirs_exist_ok=True)
    headers = [path for path in tmp_path.glob("*/mpdgram*.h") if old_text in path.read_text()]
    assert headers
    for path in headers:
        path.write_text(path.read_text().replace(old_text, new_text))
    result = subprocess.run(
        [include_directory.parent / "scripts" / "check-abi.sh"],
        env=os.environ | {"MPDGRAM_INCLUDE_DIRECTORY": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert (result.returncode == 0, result.stderr) == (is_compatible, ""), result.stdout

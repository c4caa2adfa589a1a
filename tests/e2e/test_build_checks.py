"""The build rejects an include against the layers, and I/O or a clock in the core."""

import subprocess

import pytest

from commands import run_command


@pytest.fixture
def run_check(repository_root):
    """Returns a function that returns a script's exit status and its unwrapped error text."""
    def run_script(name, *definitions):
        process = subprocess.run(["cmake", *definitions, "-P", repository_root / "cmake" / name],
                                 capture_output=True, text=True, check=False)
        return process.returncode, " ".join(process.stderr.split())

    return run_script


@pytest.fixture
def check_include(run_check, tmp_path):
    def check_file(file_name, header):
        path = tmp_path / file_name
        path.parent.mkdir(parents=True)
        path.write_text(f'#include <vector>\n\n#include "{header}"\n')
        return run_check("CheckIncludes.cmake", f"-DSOURCE_DIRECTORY={tmp_path}")

    return check_file


@pytest.fixture
def check_statement(run_check, tmp_path):
    def check_object_file(header, statement):
        source = f"#include <{header}>\nvoid run_statement(char* text) {{ {statement}; }}\n"
        run_command("c++", "-xc++", "-c", "-o", tmp_path / "module.o", "-", input=source)
        return run_check("CheckSansIo.cmake", "-DNM=nm", f"-DLIBRARY={tmp_path}/module.o")

    return check_object_file


@pytest.mark.parametrize("header", ["mpdgram/clock.h", "base/error.h", "core/path/path.h"])
def test_include_of_same_or_lower_layer_is_accepted(check_include, header):
    assert check_include("src/core/path/module.cpp", header) == (0, "")


@pytest.mark.parametrize("file_name, header", [
    ("include/mpdgram/module.h", "base/error.h"),
    ("src/core/path/module.cpp", "core/send/sender.h"),
    ("src/core/path/module.cpp", "../send/sender.h"),
    ("src/core/path/congestion/module.h", "core/path/path.h"),
    ("src/core/robot/module.cpp", "runtime/io/udp_socket.h"),
    ("src/daemon/services/module.cpp", "lab/scenario/scenario.h"),
])
def test_include_of_higher_layer_is_rejected(check_include, file_name, header):
    exit_status, message = check_include(file_name, header)
    assert exit_status != 0
    assert f'{file_name}: #include "{header}" violates' in message


def test_computation_is_accepted_in_the_core(check_statement):
    assert check_statement("cstdio", 'std::snprintf(text, 8, "%d", *text)') == (0, "")


@pytest.mark.parametrize("header, statement, expected_symbol", [
    ("chrono", "std::chrono::steady_clock::now()", "_clock::now"),
    ("ctime", "std::time(nullptr)", "time"),
    ("cstdio", 'std::fopen(text, "r")', "fopen"),
    ("iostream", "std::cerr << text", "std::cerr"),
    ("sys/socket.h", "send(-1, text, 1, 0)", "send"),
    ("thread", "std::thread{[] {}}.join()", "std::thread"),
    ("random", "std::random_device{}()", "std::random_device"),
])
def test_side_effect_is_rejected_in_the_core(check_statement, header, statement, expected_symbol):
    exit_status, message = check_statement(header, statement)
    assert exit_status != 0
    assert expected_symbol in message.partition("but refers to")[2]

"""Each way to obtain mpdgram, used outside the checkout as in docs/guide/installation.md."""

import json
import re
import shlex
import shutil
import sys
from pathlib import Path

import pytest

from commands import build_project, run_command
from example_programs import check_video_survives_each_modem, start_examples
from namespaces import Network

pytestmark = [pytest.mark.packaging, pytest.mark.timeout(1800)]


@pytest.fixture(scope="module")
def prefix(mpdgram_binary, tmp_path_factory):
    """An installation that was moved afterwards, so that no recorded absolute path can work."""
    directory = tmp_path_factory.mktemp("installation")
    run_command("cmake", "--install", mpdgram_binary.parent, "--prefix", directory / "original")
    return (directory / "original").rename(directory / "moved")


def test_find_package_builds_installed_examples(prefix, fleet, network, tmp_path):
    examples = shutil.copytree(prefix / "share/doc/mpdgram/examples", tmp_path / "examples")
    build_directory = build_project(examples, f"-DCMAKE_PREFIX_PATH={prefix}")
    check_video_survives_each_modem(fleet, build_directory, network)


def test_exec_finds_the_library_of_its_prefix(prefix):
    mappings = run_command(prefix / "bin/mpdgram", "exec", "--", "cat", "/proc/self/maps")
    assert f"{prefix}/lib/mpdgram/libmpdgram-preload.so" in mappings


def test_gstreamer_plugin_finds_the_library_of_its_prefix(prefix):
    plugin = prefix / "lib/gstreamer-1.0/libgstmpdgram.so"
    assert f"=> {plugin.parent}/../libmpdgram.so" in run_command("ldd", plugin)


def test_moderation_unit_sets_and_resets_its_device(prefix: Path, network: Network) -> None:
    unit = (prefix / "lib/systemd/system/mpdgram-moderation@.service").read_text()
    settings = dict(re.findall(r"(?m)^(\w+)=(.*)$", unit.replace("%i", "carrier0")))
    show_values = "cat gro_flush_timeout napi_defer_hard_irqs"
    output = network.gateway.run_script(
        "mount -t sysfs sysfs /sys", f"cd {settings['WorkingDirectory']}",
        settings["ExecStart"], show_values, settings["ExecStop"], show_values)
    assert output.split() == ["100000", "2", "0", "0"]


def test_pkg_config_builds_c_and_cpp_programs(prefix, fleet, tmp_path, monkeypatch):
    monkeypatch.setenv("PKG_CONFIG_PATH", str(prefix / "lib/pkgconfig"))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(prefix / "lib"))
    flags = shlex.split(run_command("pkg-config", "--cflags", "--libs", "mpdgram"))
    examples = prefix / "share/doc/mpdgram/examples"
    for compiler, source in [
        (["cc", "-std=c99"], examples / "c/safe_stop.c"),
        (["c++", "-std=c++20"], examples / "cpp/command_gateway.cpp"),
    ]:
        strict_compiler = [*compiler, "-Wall", "-Wpedantic", "-Werror"]
        run_command(*strict_compiler, source, *flags, "-o", tmp_path / source.stem)
    _, robot = start_examples(fleet, tmp_path, "safe_stop")
    robot.wait_for_log("moving: forward")


def test_fetch_content_builds_only_library_and_leaks_no_flags(
    repository_root, fleet, network, tmp_path
):
    project = tmp_path / "project"
    shutil.copytree(repository_root / "examples", project / "examples")
    commit = run_command("git", "-C", repository_root, "rev-parse", "HEAD").strip()
    (project / "CMakeLists.txt").write_text(
        f"""cmake_minimum_required(VERSION 3.22)
        project(consumer C CXX)
        include(FetchContent)
        FetchContent_Declare(mpdgram GIT_REPOSITORY {repository_root.as_uri()} GIT_TAG {commit})
        FetchContent_MakeAvailable(mpdgram)
        add_subdirectory(examples)
        """
    )
    unneeded_packages = "CLI11 GTest nlohmann_json prometheus-cpp rapidcheck spdlog tomlplusplus"
    build_directory = build_project(
        project,
        "-DCMAKE_EXPORT_COMPILE_COMMANDS=ON",
        *(f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in unneeded_packages.split()),
    )
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    [command] = [entry["command"] for entry in entries if "adaptive_encoder" in entry["file"]]
    include_flag = f"-I{build_directory}/_deps/mpdgram-src/include"
    assert re.findall(r" (-\S+)", command) == [include_flag, "-std=gnu++20", "-o", "-c"]
    check_video_survives_each_modem(fleet, build_directory / "examples", network)


def test_project_without_cpp_configures_with_source_tree(repository_root, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(
        f"""cmake_minimum_required(VERSION 3.22)
        project(consumer C)
        add_subdirectory("{repository_root}" mpdgram)
        add_executable(safe_stop "{repository_root}/examples/c/safe_stop.c")
        target_link_libraries(safe_stop PRIVATE mpdgram::mpdgram)
        """
    )
    assert "Generating done" in run_command("cmake", "-GNinja", "-B", "build", cwd=tmp_path)


def test_pip_installs_typed_python_package(repository_root, prefix, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("MPDGRAM_LIBRARY", raising=False)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(prefix / "lib"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "packages"))
    source = shutil.copytree(repository_root / "bindings/python", tmp_path / "python")
    offline_options = ["--no-index", "--no-build-isolation"]
    run_command(sys.executable, "-m", "pip", "install", *offline_options, "-t", "packages", source)
    example = prefix / "share/doc/mpdgram/examples/python/loopback_echo.py"
    assert "echoed" in run_command(sys.executable, example)
    assert "Success" in run_command(sys.executable, "-m", "mypy", "--strict", example)


def test_installed_python_package_finds_the_library_of_its_prefix(prefix, monkeypatch):
    for name in ("MPDGRAM_LIBRARY", "LD_LIBRARY_PATH"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("PYTHONPATH", str(prefix / "lib/python3/dist-packages"))
    program = "import mpdgram; print(open('/proc/self/maps').read())"
    assert f"{prefix}/lib/libmpdgram.so" in run_command(sys.executable, "-B", "-c", program)

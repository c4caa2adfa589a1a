"""Runs external programs that are expected to succeed."""

import subprocess


def run_command(*command, **options):
    """Returns the standard output of `command`. `options` are passed to subprocess.run."""
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_project(source_directory, *cmake_options):
    build_directory = source_directory / "build"
    run_command("cmake", "-GNinja", "-S", source_directory, "-B", build_directory, *cmake_options)
    run_command("cmake", "--build", build_directory)
    return build_directory

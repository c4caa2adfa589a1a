"""Runs external programs that are expected to succeed."""

import subprocess


def run_command(*command, **options):
    """Returns the standard output of `command`. `options` are passed to subprocess.run."""
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout

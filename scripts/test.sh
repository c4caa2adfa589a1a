#!/usr/bin/env bash
# Installs the missing Debian packages, builds everything, and runs the C++ and the process tests.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build gstreamer test
configure_build build -DMPDGRAM_BUILD_TESTS=ON -DMPDGRAM_BUILD_GSTREAMER=ON
build_targets build all
ctest --test-dir build --parallel "$(get_job_count)" --output-on-failure --no-tests=error --progress
# Debian's interpreter is the one that finds the python3-* packages.
/usr/bin/python3 -m pytest -m 'not packaging'

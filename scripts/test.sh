#!/usr/bin/env bash
# Installs the missing Debian packages, builds everything, and runs the C++ and the process tests.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build gstreamer test
configure_build build -DMPDGRAM_BUILD_TESTS=ON -DMPDGRAM_BUILD_GSTREAMER=ON
build_targets build all
run_ctest build --progress
run_pytest build -m 'not packaging'
# The few limits that need the real clock are checked with idle cores.
CORES_PER_TEST=8 run_pytest build --real-time

#!/usr/bin/env bash
# Builds the packages mpdgram and gstreamer1.0-mpdgram in build-deb/, for this machine's architecture.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build gstreamer deb
umask 022
configure_build build-deb -DCMAKE_INSTALL_PREFIX=/usr -DMPDGRAM_BUILD_TESTS=OFF \
  -DMPDGRAM_BUILD_GSTREAMER=ON
build_targets build-deb package

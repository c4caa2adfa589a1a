#!/usr/bin/env bash
# Builds build-deb/mpdgram_VERSION_ARCHITECTURE.deb for this machine's architecture.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build deb
umask 022
configure_build build-deb -DCMAKE_INSTALL_PREFIX=/usr -DMPDGRAM_BUILD_TESTS=OFF
build_targets build-deb package

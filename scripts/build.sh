#!/usr/bin/env bash
# Installs the missing Debian packages and builds build/mpdgram and libmpdgram in release mode.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages build
if [[ -f build/CMakeCache.txt ]]; then
  configure_build build
else
  configure_build build -DMPDGRAM_BUILD_TESTS=OFF
fi
build_targets build mpdgram_cli mpdgram_shared

#!/usr/bin/env bash
# Builds the previous release from the Git history, and installs it into build-previous/prefix for
# tests/e2e/test_upgrade.py.
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly release_commit=fbda4e4f2439b5e4e436ddc923afd2649f3a1fb4 # 0.4.0
readonly directory=$PWD/build-previous

install_packages build
mkdir -p "$directory/source"
git archive "$release_commit" | tar --extract --directory="$directory/source"
cd "$directory/source"
configure_build "$directory/build" -DMPDGRAM_BUILD_TESTS=OFF -DCMAKE_CXX_FLAGS_RELEASE=-Og \
  -DCMAKE_INSTALL_PREFIX="$directory/prefix"
build_targets "$directory/build" install

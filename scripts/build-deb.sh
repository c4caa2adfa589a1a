#!/usr/bin/env bash
# Usage: scripts/build-deb.sh [--no-profile]
# Builds the packages mpdgram and gstreamer1.0-mpdgram in build-deb/, for this machine's architecture.
# It optimizes them at link time, by a profile of the benchmarks. --no-profile builds once instead
# of twice, but the daemons then need up to 25% more CPU time (journal/relay-cpu.md).
set -euo pipefail
source "$(dirname "$0")/common.sh"

if (($# > 1)) || [[ ${1:---no-profile} != --no-profile ]]; then
  echo "Usage: $0 [--no-profile]" >&2
  exit 2
fi

# Usage: build_package_target TARGET CMAKE_OPTION... CMake reads the flags only without a cache.
build_package_target() {
  rm -f build-deb/CMakeCache.txt
  configure_build build-deb -DCMAKE_INSTALL_PREFIX=/usr -DMPDGRAM_BUILD_TESTS=OFF \
    -DMPDGRAM_BUILD_GSTREAMER=ON "${@:2}"
  build_targets build-deb "$1"
}

# The daemons write their profiles when they exit. The simulation adds losses, failures and moves.
run_workloads() {
  local -r options=(--warmup 1 --duration 2 --stop-daemons)
  build-deb/mpdgram bench daemon --robots 100 "${options[@]}"
  build-deb/mpdgram bench daemon --robots 100 --interface gateway-client "${options[@]}"
  build-deb/mpdgram bench relay --robots 2 --observers 1 --delay-ms 15,35 "${options[@]}"
  build-deb/mpdgram bench load --robots 1 --interface local-client --rate 840 \
    --datagrams-per-frame 7 --delay-ms 15,35 "${options[@]}"
  build-deb/mpdgram sim scenarios/fleet/gateway-faults.toml --robots 10 --threads 1
}

install_packages build gstreamer deb
umask 022
if (($# > 0)); then
  build_package_target package
else
  CXXFLAGS=-fprofile-generate build_package_target mpdgram_cli
  find build-deb -name '*.gcda' -delete
  run_workloads >/dev/null
  # Threads update the counters without locks, and code that has not run is optimized as usual.
  profile_flags="-fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile"
  # GCC 12 merges the decoders of an enumeration and of its integer, and then misses their writes.
  CXXFLAGS="$profile_flags -fno-ipa-icf" \
    build_package_target package -DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON
  # The tests use other compiler flags, so check this very program.
  build-deb/mpdgram search --observers --count 100
  run_workloads >/dev/null
fi

#!/usr/bin/env bash
# Cross-compiles the program, the library and the tests into build-arm64/. Arguments go to CMake.
# The arm64 libraries are unpacked into build-arm64/sysroot, not installed on this machine.
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly sysroot=$PWD/build-arm64/sysroot

create_sysroot() {
  local link staging_directory=$sysroot.partial
  rm -rf "$staging_directory"
  mkdir -p "$staging_directory"
  mmdebstrap --quiet --mode=chrootless --variant=extract --architectures=arm64 \
    --include="libc6-dev $(read_package_lists arm64 build test | grep -- '-dev$' | xargs)" \
    bookworm "$staging_directory"
  # An absolute symbolic link would resolve to a file of the build machine.
  find "$staging_directory/usr/lib" -lname '/*' | while read -r link; do
    ln -sfnr "$staging_directory$(readlink "$link")" "$link"
  done
  rm -rf "${staging_directory:?}/dev"
  mv "$staging_directory" "$sysroot"
}

install_packages arm64
[[ -d $sysroot ]] || create_sysroot
configure_build build-arm64 --toolchain cmake/arm64-toolchain.cmake -DCMAKE_SYSROOT="$sysroot" \
  -DMPDGRAM_BUILD_GSTREAMER=OFF "$@"
build_targets build-arm64 all

#!/usr/bin/env bash
# Usage: scripts/build-with-toolchain.sh oldest|newest
# Builds the program and the library into build-NAME/ with the compiler, CMake and libraries of
# scripts/toolchains/NAME.txt. Needs micromamba, which installs them into build-NAME/environment.
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly package_list=scripts/toolchains/${1:?expected the name of a toolchain: oldest or newest}.txt
readonly build_directory=build-$1
readonly environment=$PWD/$build_directory/environment

create_environment() {
  rm -rf "$build_directory"
  micromamba create --quiet --yes --prefix "$environment" --channel conda-forge --file "$package_list"
  # conda-forge has no libmnl, and its compilers do not search the system's directories.
  ln -s /usr/include/libmnl "$environment/include"
  ln -s "$(pkg-config --variable=libdir libmnl)"/libmnl.so* "$environment/lib"
  sed "s|^prefix=.*|prefix=$environment|; s|^libdir=.*|libdir=$environment/lib|" \
    "$(pkg-config --variable=pcfiledir libmnl)/libmnl.pc" >"$environment/lib/pkgconfig/libmnl.pc"
  cp "$package_list" "$environment/packages.txt"
}

[[ -f $package_list ]] || { echo "$package_list does not exist" >&2 && exit 2; }
install_packages build
cmp --silent "$package_list" "$environment/packages.txt" || create_environment
export PATH=$environment/bin:$PATH CC=gcc CXX=g++ CMAKE_PREFIX_PATH=$environment
configure_build "$build_directory" -DMPDGRAM_BUILD_TESTS=OFF -DCMAKE_CXX_FLAGS_RELEASE=-O1
build_targets "$build_directory" all

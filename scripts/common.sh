# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    sudo "$@"
  fi
}

# Usage: read_package_lists ARCHITECTURE LIST... Prints the packages for ARCHITECTURE in each
# scripts/packages/LIST.txt, whose lines are "PACKAGE" or "PACKAGE [ARCHITECTURE]".
read_package_lists() {
  local list
  for list in "${@:2}"; do
    sed -En "s/^([^# ]+)( \[$1\])?$/\1/p" "scripts/packages/$list.txt"
  done
}

# Usage: install_packages LIST... Installs the packages of each LIST that are missing.
install_packages() {
  local missing_packages
  mapfile -t missing_packages < <(comm -23 \
    <(read_package_lists "$(dpkg --print-architecture)" "$@" | sort -u) \
    <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u))
  if ((${#missing_packages[@]} > 0)); then
    echo "Installing Debian packages: ${missing_packages[*]}"
    run_as_root apt-get -qq update
    run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 \
      install --no-install-recommends "${missing_packages[@]}"
  fi
  # Debian starts a Prometheus server on every address. The tests need only the executable.
  if [[ " ${missing_packages[*]} " == *" prometheus "* && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now prometheus
  fi
}

# Usage: configure_build BUILD_DIRECTORY [CMAKE_OPTION...]. The default is a release build with
# Debian's hardening flags, so that the tests and benchmarks run the code that is packaged.
configure_build() {
  CXXFLAGS="-fstack-protector-strong -D_FORTIFY_SOURCE=2 ${CXXFLAGS:-}" \
    LDFLAGS="-Wl,-z,relro,-z,now ${LDFLAGS:-}" CMAKE_GENERATOR=Ninja \
    cmake -S . -B "$1" --log-level=WARNING -DCMAKE_BUILD_TYPE=Release "${@:2}"
}

get_job_count() {
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}"
}

# Usage: build_targets BUILD_DIRECTORY TARGET... Reports the errors of all source files.
build_targets() {
  cmake --build "$1" --parallel "$(get_job_count)" --target "${@:2}" -- -k 0
}

# Usage: run_ctest BUILD_DIRECTORY CTEST_ARGUMENT...
run_ctest() {
  ctest --test-dir "$1" --parallel "$(get_job_count)" --output-on-failure --no-tests=error "${@:2}"
}

# Usage: run_pytest BUILD_DIRECTORY PYTEST_ARGUMENT... Each test runs several processes, so it gets
# two jobs, or CORES_PER_TEST. Debian's interpreter is the one that finds the python3-* packages.
run_pytest() {
  MPDGRAM_BINARY=$1/mpdgram /usr/bin/python3 -m pytest -p no:cacheprovider \
    --numprocesses=$(($(get_job_count) / ${CORES_PER_TEST:-2})) "${@:2}"
}

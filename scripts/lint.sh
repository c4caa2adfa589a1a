#!/usr/bin/env bash
# Usage: scripts/lint.sh [FILE_OR_DIRECTORY...]
# Runs clang-format, clang-tidy, flake8, mypy, shellcheck, prettier, eslint and tsc, by default on
# the whole repository.
# Paths are relative to the repository root. clang-tidy checks a header through the source files
# that include it. LINT_JOBS sets the number of clang-tidy processes (default: one per core).
# Needs micromamba, which installs clang-tidy and the JavaScript tools into build-lint.
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly build_directory=build-lint
readonly environment=$PWD/$build_directory/environment
readonly web_environment=$PWD/$build_directory/web-environment
files=$(git ls-files --cached --others --exclude-standard --error-unmatch -- "$@" |
  grep -vxFf <(git ls-files --deleted))
exit_status=0

# Usage: check_files REGEX XARGS_ARGUMENT... Runs a command on the files whose paths match REGEX.
check_files() {
  { grep -P "$1" <<<"$files" || true; } | xargs --no-run-if-empty "${@:2}" || exit_status=1
}

# Usage: create_environment DIRECTORY LIST. Installs the packages of scripts/toolchains/LIST.txt.
create_environment() {
  if ! cmp --silent "scripts/toolchains/$2.txt" "$1/packages.txt"; then
    rm -rf "$1"
    micromamba create --quiet --yes --prefix "$1" --channel conda-forge \
      --file "scripts/toolchains/$2.txt"
    cp "scripts/toolchains/$2.txt" "$1/packages.txt"
  fi
}

install_packages build gstreamer test lint
create_environment "$environment" lint
configure_build "$build_directory" -DCMAKE_BUILD_TYPE=Debug -DCMAKE_CXX_FLAGS= \
  -DMPDGRAM_BUILD_TESTS=ON -DMPDGRAM_BUILD_COMPARISONS=ON \
  -DMPDGRAM_BUILD_GSTREAMER=ON -DMPDGRAM_USE_UNITY_BUILD=OFF >/dev/null

check_files '\.(c|cpp|h)$' clang-format-14 --dry-run --Werror
check_files '\.py$' /usr/bin/python3 -m flake8
check_files '^(?!tests/).*\.py$' env MYPYPATH=bindings/python/src:examples/python:benchmarks \
  /usr/bin/python3 -m mypy --strict
check_files '\.sh$|^\.ci/run$|/(postinst|prerm|postrm)$' shellcheck --external-sources \
  --source-path=SCRIPTDIR
if grep -q '\.[cm]\?js$' <<<"$files"; then
  create_environment "$web_environment" lint-web
  web_tool=(env "CONDA_PREFIX=$web_environment" "PATH=$web_environment/bin:$PATH")
  check_files '\.[cm]?js$' "${web_tool[@]}" prettier --check --log-level=warn --print-width=100
  check_files '\.[cm]?js$' "${web_tool[@]}" eslint
  "${web_tool[@]}" tsc || exit_status=1
fi
# -fno-caret-diagnostics removes only the count of suppressed warnings in system headers.
check_files '\.(c|cpp)$' --max-args=1 --max-procs="${LINT_JOBS:-$(get_job_count)}" \
  nice "$environment/bin/clang-tidy" -p "$build_directory" --quiet \
  --extra-arg=-fno-caret-diagnostics
exit "$exit_status"

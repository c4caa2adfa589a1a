#!/usr/bin/env bash
# Builds mpdgram and runs a small fleet through a path failure. Arguments go to `mpdgram run`.
# With --console [--port PORT], runs simulated robots that a browser can drive, until Ctrl-C.
set -euo pipefail
repository_root=$(realpath "$(dirname "$0")/..")

"$repository_root/scripts/build.sh"
if [[ ${1:-} != --console ]]; then
  exec "$repository_root/build/mpdgram" run "$repository_root/scenarios/demo.toml" "$@"
fi

source "$repository_root/scripts/common.sh"
install_packages gstreamer demo
configure_build build -DMPDGRAM_BUILD_GSTREAMER=ON
build_targets build gstmpdgram
GST_PLUGIN_PATH=$PWD/build/gstreamer-1.0 MPDGRAM_LIBRARY=$PWD/build/libmpdgram.so \
  PYTHONPATH=$PWD/bindings/python/src:$PWD/benchmarks \
  exec /usr/bin/python3 examples/console/demo.py build/mpdgram "${@:2}"

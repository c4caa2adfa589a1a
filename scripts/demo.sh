#!/usr/bin/env bash
# Builds mpdgram and runs a small fleet through a path failure. Arguments go to `mpdgram run`.
set -euo pipefail
repository_root=$(dirname "$0")/..

"$repository_root/scripts/build.sh"
exec "$repository_root/build/mpdgram" run "$repository_root/scenarios/demo.toml" "$@"

#!/usr/bin/env bash
# Usage: scripts/check-abi.sh [--update]
# Fails if a program built against the C ABI of abi/baseline.xml could break with this tree's.
# Additions pass; --update then writes them to the baseline. After raising the soname, delete the
# baseline first.
set -euo pipefail
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

readonly baseline_file=abi/baseline.xml
readonly final_structures='advertised_address|payload|peer|private_key|public_key|send_result|subflow'
readonly library=${MPDGRAM_LIBRARY:-build/libmpdgram.so}
include_directory=$(realpath "${MPDGRAM_INCLUDE_DIRECTORY:-include}")
probe_directory=$(mktemp -d)
trap 'rm -r "$probe_directory"' EXIT

# abidiff compares the debug information of exported symbols, which for the library would be mostly
# C++ internals, and would lack the constants. It gets this C file instead: a pointer to each
# exported function, and for each enumerator and size limit an array whose length encodes the value.
# A program allocates buffers by the limits, so raising one breaks it.
write_probe_source() {
  echo '#include <mpdgram/mpdgram.h>'
  nm --dynamic --defined-only "$library" |
    sed -En 's/.* T (mpdgram_\w+)@@(\w+)$/__typeof__(\1)* \1_\2;/p'
  {
    cc -E -P -I "$include_directory" "$include_directory/mpdgram/mpdgram.h" -w
    grep -Eoh '^#define MPDGRAM_(MAX|KEY)_\w+' "$include_directory"/mpdgram/mpdgram*.h
  } | grep -Eo '\bMPDGRAM_\w+' | sort -u | sed -E 's/.*/char value_of_&[128 + &];/'
}

# Filters a report of abidiff. Its own suppression for appended members would also hide reordered
# and retyped ones.
delete_compatible_changes() {
  sed -E "/^'struct mpdgram_($final_structures)' changed/b
    /summary: |^'struct \w+' changed:$|^ *type size (changed|hasn't)/d
    /^ *[0-9]+ data member insertions?:$|^ *'.*', at offset [0-9]+ \(in bits\)$/d"
}

write_probe_source >"$probe_directory/probe.c"
env -C "$probe_directory" cc -g -shared -nostdlib -I "$include_directory" probe.c -o probe.so
abidw --no-architecture --no-comp-dir-path --no-corpus-path --no-show-locs --type-id-style hash \
  --out-file "$probe_directory/probe.xml" "$probe_directory/probe.so"

if [[ ${1:-} != --update || -e $baseline_file ]]; then
  # The status 4 means that there are changes. It is odd after an error.
  report=$(abidiff --no-added-syms --leaf-changes-only "$baseline_file" \
    "$probe_directory/probe.xml") || (($? % 2 == 0))
  if [[ -n $(delete_compatible_changes <<<"$report") ]]; then
    printf 'The C ABI is incompatible with %s:\n%s\n' "$baseline_file" "$report"
    exit 1
  fi
fi
if [[ ${1:-} == --update ]]; then
  cp "$probe_directory/probe.xml" "$baseline_file"
fi

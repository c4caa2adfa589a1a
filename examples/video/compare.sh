#!/bin/bash
# Streams H.264 over RTP from ffmpeg to ffmpeg while a path dies, through mpdgram on both paths and
# as plain UDP on the first. A frame is damaged unless it decodes exactly as in the source.
#
# Usage: compare.sh OUTPUT_DIRECTORY [FIRST_PORT [LIFETIME_MS]]
# It uses six UDP ports on loopback from FIRST_PORT. $MPDGRAM_BINARY selects the program.
set -euo pipefail

scenario=$(realpath "$(dirname "$0")/network.toml")
mpdgram=$(realpath "${MPDGRAM_BINARY:-$(command -v mpdgram || echo build/mpdgram)}")
output_directory=${1:?usage: compare.sh OUTPUT_DIRECTORY [FIRST_PORT [LIFETIME_MS]]}
first_port=${2:-15004}
lifetime_ms=${3:-150}
mpdgram_port=$first_port # An RTP receiver also binds the next port, for RTCP.
plain_port=$((first_port + 2))
gateway_address=127.0.0.1:$((first_port + 4))
camera_address=127.0.0.1:$((first_port + 5))
ffmpeg=(ffmpeg -nostdin -loglevel error)

# start_decoder NAME PORT: writes the checksum of each frame to NAME.md5.
start_decoder() {
  printf 'v=0\nc=IN IP4 127.0.0.1\nm=video %s RTP/AVP 96\na=rtpmap:96 H264/90000\n' "$2" >"$1.sdp"
  "${ffmpeg[@]}" -protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -threads 1 -i "$1.sdp" \
    -flush_packets 1 -fps_mode passthrough -f framemd5 "$1.md5" \
    -flush_packets 1 -c copy "$1.h264" 2>"$1-decoder.log" &
  decoder_pids+=($!)
}

# start_emulator NAME DESTINATION: sets path_arguments to the --path options that lead through it.
start_emulator() {
  mkfifo "$1.paths"
  "$mpdgram" emulator "$scenario" --gateway "$2" >"$1.paths" 2>"$1-emulator.log" &
  read -ra path_arguments <"$1.paths"
  path_arguments=("${path_arguments[@]:2}")
}

# start_camera ADDRESS [URL_OPTIONS]: sends the source in real time.
start_camera() {
  "${ffmpeg[@]}" -re -i source.ts -c copy -f rtp -rtpflags skip_rtcp \
    "rtp://$1?pkt_size=1200${2:-}" >/dev/null &
  camera_pids+=($!)
}

stop_processes() {
  for pid in $(jobs -pr | tac); do
    kill "$pid" || continue
    wait "$pid" || true
  done
}

list_checksums() { awk '!/^#/ { print $NF }' "$1.md5" | sort; }

mkdir "$output_directory"
cd "$output_directory"
trap stop_processes EXIT
decoder_pids=()
camera_pids=()

"${ffmpeg[@]}" -f lavfi -i testsrc2=size=640x360:rate=30:duration=10.3 -c:v libx264 \
  -preset veryfast -tune zerolatency -g 30 -b:v 1500k -maxrate 1500k -bufsize 150k source.ts
"${ffmpeg[@]}" -i source.ts -t 10 -f framemd5 source.md5 # The rest flushes the decoders.

echo "camera $("$mpdgram" keygen robot.key)" >robots.txt
gateway_key=$("$mpdgram" keygen gateway.key)
"$mpdgram" gateway --listen "$gateway_address" --key gateway.key --robots robots.txt \
  --state-dir gateway-state --channel "id=1,forward=127.0.0.1:$mpdgram_port" 2>gateway.log &
start_emulator mpdgram "$gateway_address"
"$mpdgram" robot --key robot.key --state-dir robot-state --gateway "$gateway_key@$gateway_address" \
  "${path_arguments[@]}" \
  --channel "id=1,listen=$camera_address,priority=low,lifetime_ms=$lifetime_ms" \
  2>robot.log &
start_decoder mpdgram "$mpdgram_port"

start_emulator plain "127.0.0.1:$plain_port"
IFS=,= read -r _ _ _ plain_bind _ plain_relay <<<"${path_arguments[1]}"
start_decoder plain "$plain_port"

sleep 1 # The robot connects, and the decoders bind their ports.
start_camera "$camera_address"
start_camera "$plain_relay" "&localaddr=$plain_bind"
wait "${camera_pids[@]}"
sleep 1
kill -INT "${decoder_pids[@]}" # ffmpeg leaves a blocking read only on its second signal.
kill -TERM "${decoder_pids[@]}"
wait "${decoder_pids[@]}" || true

for name in mpdgram plain; do
  damaged_count=$(comm -23 <(list_checksums source) <(list_checksums "$name") | wc -l)
  echo "$name: $damaged_count of $(list_checksums source | wc -l) frames damaged or missing"
done

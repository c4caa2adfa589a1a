# The modules, lowest layer first. A module may include only itself and the modules before it.
set(MPDGRAM_LIBRARY_LAYERS
  src/base
  src/core/crypto
  src/core/wire
  src/core/membership
  src/core/subflow
  src/core/path/estimation
  src/core/path/congestion
  src/core/path
  src/core/send
  src/core/receive/reorder
  src/core/receive
  src/core/feedback
  src/core/connection
  src/core/handshake
  src/core/endpoint
  src/core/gateway/load
  src/core/gateway
  src/core/robot
  src/runtime/io
  src/runtime/ipc
  src/runtime/log
  src/runtime/paths
  src/runtime/driver
  src/api
  src/api/client
  src/api/c)

set(MPDGRAM_PROGRAM_LAYERS
  src/runtime/reconcile
  src/runtime/timeline
  src/runtime/settings
  src/takeover
  src/takeover/lease
  src/takeover/relay
  src/takeover/operator
  src/daemon/common
  src/daemon/config
  src/daemon/channels
  src/daemon/clients
  src/daemon/status
  src/daemon/takeover
  src/daemon/services
  lab/emulation
  lab/emulator
  lab/report
  lab/scenario
  lab/history
  lab/application
  lab/checker
  lab/simulator
  lab/runner
  lab/bench
  src/cli)

# Matches the modules that must not use I/O, clocks, threads or global randomness.
set(MPDGRAM_SANS_IO_PATTERN "^src/(base|core|takeover)")

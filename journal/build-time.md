# Build time: unity builds, and no link-time optimization

## Problem

A new user's first command compiles the whole program, possibly on two cores, and CI compiles it in
five configurations. At 256 source files, lint, the release build and the AddressSanitizer build
together took 104 CPU-minutes. Most files are short, and their time goes into parsing and
instantiating the same headers (CLI11, nlohmann-json, fmt, GoogleMock).

All figures are from a 32-core AMD EPYC virtual machine that other builds were loading.

## Unity builds

The library takes 320 CPU-seconds file by file and 118 as unity builds, measured side by side.

The cost: file-local names must be unique within a module (four collisions needed renaming), and an
edit recompiles its whole module. `scripts/lint.sh` still compiles each file alone, so a missing
include is found. Batches of 16 files were rejected, because adding a file would move the batch
boundaries and expose a collision between unrelated files. Each module is one unit.

## Lint

clang-tidy took 10.2 s on a test file that it parses in 1.9 s, because each check also walks the
system headers. No single check dominates: the slowest took 0.8 s. Five slow checks that find little
were removed, about 2 s together.

## Link-time optimization

On top of unity builds, which already inline within a module:

| | Without | With |
| --- | --- | --- |
| Instructions of `sim scenarios/demo.toml` (cachegrind) | 617 million | 585 million |
| Gateway CPU per datagram, `bench load --robots 100`, four alternating runs | 14.6, 17.8, 18.6, 16.6 µs | 17.3, 19.9, 16.7, 17.8 µs |
| Text size | 3.4 MB | 2.8 MB |

It removes 5% of the user-space instructions, but the gateway's time is mostly in the kernel, and no
gain was visible in the noise of about 15%. It would also repeat code generation for each of the
test executables. It stays off; `-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON` works.

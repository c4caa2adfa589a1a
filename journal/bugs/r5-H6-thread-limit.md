# At a thread limit, a gateway hung and a console aborted

## Found by

A model that reviewed the design, and one that tested the console.

## Symptom

A gateway that could start some of its packet threads served robots, but ignored revocations and `SIGTERM`. A console aborted when a new page had no thread or address space.

## Cause

`WorkerPool` threw in its constructor, so its destructor never stopped the threads that unwinding then joined. Threads started in five ways, and only `main` caught the rest. A `std::bad_alloc` on any other thread aborted.

## Fix

Every thread starts through `runtime/io/background_thread.h`, which throws one exception. `catch_exhaustion` makes that, and `std::bad_alloc`, an error of `open_robot`, `open_gateway` and a page's opening. The pool stops its threads, and the program exits with status 1 if any thread runs out of memory.

A `Result` from each start was the alternative. About ten constructors start a thread through a member, and all of them can throw `std::bad_alloc` anyway, so that would have been two mechanisms.

Catching was not enough. A sweep of the data limit in steps of 40 KiB found an abort in glibc, which could not load its unwinder, and a segmentation fault. Both followed a stack that had taken the last memory. So a start needs 16 MiB to spare, and a page 128 MiB, because the open pages cannot refuse anything. A sweep in steps of 100 KiB was then clean.

The plugin first caught the same exception, and still aborted in a Python process. There GStreamer's libunwind supplies the plugin's `_Unwind_Resume`, while libstdc++ uses libgcc's unwinder. So the plugin starts its threads through GLib, which throws nothing.

A cgroup's memory limit refuses nothing: the kernel kills the process.

## Test

`tests/e2e/test_resource_limits.py` starts each daemon at every limit of threads, descriptors and memory from too few to enough, and opens pages at each limit. The descriptor tests also pass on 0.5.0.

# `exec` was bypassed, or discarded everything, without a word

Models that tested the clients and public bug reports found the first three. The manual listed the others as limits.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ctypes.CDLL("libc.so.6").recv` read headers | `dlsym` on a handle skips preloaded libraries | `dlsym` returns the library's function. Beside another library that replaces it too, that could recurse, so it warns | `test_function_from_handle_of_libc_is_wrapped` |
| Under `faketime`, nothing was read | The library read the program's clock | It calls libc's own `clock_gettime` | `test_library_with_another_clock_changes_no_deadline_and_finds_functions_of_libc` |
| A stripped program with liburing read headers | Only the symbol table was searched | The code is searched for the system call, also in children. A seccomp filter would need `no_new_privs`, which breaks `sudo` in them | `test_stripped_program_that_sets_up_io_uring_is_refused` |
| stdio, `splice`, `SO_PEEK_OFF`, and `system` without `LD_PRELOAD` | They do not pass the library | It warns at `fdopen` and at those calls | `test_bypass_is_named` |
| A program's own system call instructions, and any other bypass | Nothing in the process sees them | The daemon warns once of a local socket that is read without receipts | `test_daemon_names_application_that_reads_without_receipts` |

From another host, the deadline still omits the network's delay: the two clocks are unrelated, and the library has no round trip to bound it.

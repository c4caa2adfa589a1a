# F3: `--check` accepted impossible names, and an OpenSSL that aborts

## Found by

A model that tried field reports of other products.

## Symptom

`device = "wwan0\r"` and a host with a space passed, and the path then stayed down. With `default_properties = fips=yes`, `--check` passed,
and the gateway and `keygen` ended with `SIGABRT`.

## Cause

Names that are used only at run time were not validated. A failed fetch of an algorithm counted as an internal error.

## Fix

The library validates devices and hosts. A device must also be ASCII, as systemd requires, so that an invisible character is found.
`check_openssl_algorithms` runs before each subcommand that uses cryptography, when an endpoint opens, and in the C and Python key functions.
The C++ functions `generate_private_key` and `derive_public_key` return no `Result`, and still abort with OpenSSL's message.

A private OpenSSL context would always work, but would silently override the host's policy.

## Test

`test_check_rejects_impossible_device`, `test_check_rejects_impossible_host` and `test_unusable_openssl_configuration_is_an_error`.

# The installed Python package did not find its library

## Found by

A model that tested the deployment.

## Symptom

After an installation with `--prefix`, `import mpdgram` failed with the documented `PYTHONPATH`.

## Cause

The package left the search to the dynamic loader, which does not know the prefix.

## Fix

The installation records the library's relative path in the package.

## Test

`test_installed_python_package_finds_the_library_of_its_prefix` in `tests/e2e/test_packaging.py`.

## Cost

None.

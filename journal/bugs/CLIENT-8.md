# CLIENT-8: an error about a key that ends in incomplete UTF-8 aborted

Found by the model tester of the clients. It affected the C++ and Python libraries.

## Cause

The dynamic linker bound calls inside `libfmt.so` to the templates of an earlier fmt in Debian's
`libspdlog.so`, which read past the end of the string.

## Fix

fmt is compiled into the common module, as it was into the command line, and its symbols are hidden.

## Test

`test_unusual_arguments.py::test_error_about_text_that_ends_in_incomplete_utf8`

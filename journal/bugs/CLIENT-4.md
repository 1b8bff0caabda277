# CLIENT-4: `get KEY /dev/stdout >> file` replaced the file

Found by the model tester of the clients. The command exited with 0.

## Cause

The link was resolved to the regular file, which was then replaced by a rename.

## Fix

A path that leads to `/proc/self/fd/N` means that descriptor, for input and output files alike.
Opening the file again with `O_APPEND` would not do, because the shell's later writes would use
their own offset.

That first fix missed `/proc/thread-self/fd/N` and `/proc/PID/fd/N`, as a model tester found. Output
to any descriptor link now uses the command's own descriptor N if that is the same file, and
otherwise appends. Input from another process's descriptor starts at the file's beginning.

Another model tester found that a link without a target, such as `/dev/stdout` with a closed descriptor, was
replaced by a regular file. Such a link is now refused.

## Test

`test_unusual_arguments.py::test_get_to_*`

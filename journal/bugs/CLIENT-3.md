# CLIENT-3: a pool name with `@` selected another pool

Found by the model tester of the clients. `delete videos@2/live/ --prefix` deleted from `videos`.

## Cause

The client's internal form of a pinned pool, `NAME@ID`, was accepted from users.

## Fix

Every public call, and `reckon bench`, quotes its pool name, so that it denotes only a pool with
exactly that name. The gateway looks a bucket up by its exact name first, and was not affected.

## Test

`test_unusual_arguments.py::test_pool_name_with_an_at_sign_selects_no_pool`

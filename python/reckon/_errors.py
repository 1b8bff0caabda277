"""The exception class of each error code in reckon/error.h."""


class Error(Exception):
    """The base class. A mutation that raises anything but OutcomeUnknownError had no effect."""


class InvalidArgumentError(Error, ValueError):
    """An argument or the configuration is invalid, or the client or stream is closed."""


class NotFoundError(Error):
    """The object or its pool does not exist."""


class PoolNotFoundError(NotFoundError):
    """The pool does not exist."""


class ConditionFailedError(Error):
    """`if_absent` or `if_version` did not hold."""


class AccessDeniedError(Error):
    """The access key is unknown or revoked, or has no right to the pool."""


class UnavailableError(Error):
    """The call was not executed within its timeout, and can be repeated."""


class OutcomeUnknownError(Error):
    """The mutation may have been applied, or may still be applied, at most once."""


class NoSpaceError(Error):
    """A storage node of the object is full, or the pool has reached its quota."""


class ObjectChangedError(Error):
    """The object was overwritten or deleted during a streamed read."""


class CorruptError(Error):
    """No replica has an intact copy."""


_ERROR_TYPES = {
    "invalid_argument": InvalidArgumentError,
    "not_found": NotFoundError,
    "pool_not_found": PoolNotFoundError,
    "condition_failed": ConditionFailedError,
    "access_denied": AccessDeniedError,
    "unavailable": UnavailableError,
    "outcome_unknown": OutcomeUnknownError,
    "no_space": NoSpaceError,
    "object_changed": ObjectChangedError,
    "corrupt": CorruptError,
}


def get_error_type(code_name: str) -> type[Error]:
    return _ERROR_TYPES.get(code_name, Error)

"""The exceptions of the package."""

from .enums import ErrorCode, RefusalReason


class Error(Exception):
    """A failed call, such as one with an invalid setting or an address that is in use.

    `code` is None only in ClosedError and RefusedError.
    """

    code: ErrorCode | None = None


class ClosedError(Error):
    """The endpoint is closed."""


class InvalidArgumentError(Error, ValueError):
    """An argument is outside the range of its type in the C API."""

    code = ErrorCode.INVALID_ARGUMENT


class NotFoundError(Error, LookupError):
    """No peer has the given name or identifier."""


class RefusedError(Error):
    """A send transmitted no byte. No OutcomeReport follows."""

    def __init__(self, reason: RefusalReason, first_send_id: int) -> None:
        super().__init__(reason, first_send_id)
        self.reason = reason
        self.first_send_id = first_send_id

    def __str__(self) -> str:
        return f"send {self.first_send_id} was refused: {self.reason.name.lower()}"


class WouldBlockError(RefusedError):
    """A send was refused for lack of capacity. A Writable event follows."""

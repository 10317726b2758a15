"""The package's exceptions. Invalid arguments raise ValueError or TypeError, and files OSError."""


class QuorumsyncError(Exception):
    """The base of this package's exceptions."""


class VerificationError(QuorumsyncError):
    """A proof file is false, or a reply is and no other mirror gave a true one."""


class UnavailableError(QuorumsyncError):
    """No mirror answered, and at least one may if the read is repeated."""


class RequestError(QuorumsyncError):
    """The mirrors refused the request. `code` is the API's, or None if a proxy refused it."""

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code


class SubmitError(QuorumsyncError):
    """An update has no receipt. Sign its payment again only once its ID is proven expired."""

    def __init__(self, message: str, update_id: str = "") -> None:
        super().__init__(message)
        self.update_id = update_id


class SubmitTimeoutError(SubmitError):
    """No receipt arrived in time. Submitting the same update again is safe."""


class ConflictError(SubmitError):
    """A different update with the same ID is saved, so this one never will be."""


class RejectedError(SubmitError):
    """Enough authorities refused the update. `code` is the API's, such as "wrong_key"."""

    def __init__(self, message: str, update_id: str = "", code: str = "") -> None:
        super().__init__(message, update_id)
        self.code = code

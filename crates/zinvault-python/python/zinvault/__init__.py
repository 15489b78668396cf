"""Verifies Zinvault receipts offline, and stores and reads files without trusting any operator."""

from ._native import (
    Client,
    NotFoundError,
    Receipt,
    RefusedError,
    UnavailableError,
    VerificationError,
    Verifier,
    ZinvaultError,
)

__all__ = [
    "Client",
    "NotFoundError",
    "Receipt",
    "RefusedError",
    "UnavailableError",
    "VerificationError",
    "Verifier",
    "ZinvaultError",
]

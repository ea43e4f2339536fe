"""A client of the HTTP API of deedstore nodes. docs/python.md is its manual."""

from ._archive import Files
from .changes import Change, ChangePage, RemovedPart
from .client import Client
from .errors import (
    DeedError,
    ExpiredError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from .mutations import (
    Clone,
    Concatenate,
    DeleteNamespace,
    Drop,
    ExchangeNamespaces,
    Mutation,
    Put,
    Remove,
    Rename,
    RenameNamespace,
    Require,
    RequireProperties,
    SetProperties,
    Snapshot,
    Source,
    Upload,
)
from .open_upload import OpenUpload
from .operation_ids import (
    create_aligned_id,
    create_operation_id,
    create_transaction_id,
    get_first_name,
)
from .outcomes import BoundName, Committed, Evidence, Outcome, Refused, Unresolved
from .parts import CommonPrefix, FileRange, Part, PartInfo
from .properties import Properties
from .views import RestorableDrop, RestoreReport, View, ViewList

__all__ = [
    "BoundName",
    "Change",
    "ChangePage",
    "Client",
    "Clone",
    "Committed",
    "CommonPrefix",
    "Concatenate",
    "DeedError",
    "DeleteNamespace",
    "Drop",
    "ExchangeNamespaces",
    "Evidence",
    "ExpiredError",
    "FileRange",
    "Files",
    "InvalidRequestError",
    "Mutation",
    "NotFoundError",
    "OpenUpload",
    "Outcome",
    "Part",
    "PartInfo",
    "PermissionDeniedError",
    "Properties",
    "Put",
    "Refused",
    "Remove",
    "RemovedPart",
    "Rename",
    "RenameNamespace",
    "Require",
    "RequireProperties",
    "RestorableDrop",
    "RestoreReport",
    "SetProperties",
    "Snapshot",
    "Source",
    "UnavailableError",
    "Unresolved",
    "Upload",
    "View",
    "ViewList",
    "create_aligned_id",
    "create_operation_id",
    "create_transaction_id",
    "get_first_name",
]

#include "deed/transaction.h"

namespace deed {

std::string_view GetOutcomeName(OutcomeKind kind) {
  switch (kind) {
    case OutcomeKind::kCommitted:
      return "committed";
    case OutcomeKind::kRefused:
      return "refused";
    case OutcomeKind::kUnresolved:
      return "unresolved";
  }
  return "unknown";
}

std::string_view GetReasonName(Reason reason) {
  switch (reason) {
    case Reason::kNone:
      return "none";
    case Reason::kAlreadyExists:
      return "already_exists";
    case Reason::kNotFound:
      return "not_found";
    case Reason::kVersionMismatch:
      return "version_mismatch";
    case Reason::kUploadLost:
      return "upload_lost";
    case Reason::kAborted:
      return "aborted";
    case Reason::kInvalidManifest:
      return "invalid_manifest";
    case Reason::kTimeout:
      return "timeout";
    case Reason::kOverloaded:
      return "overloaded";
    case Reason::kBelowHorizon:
      return "below_horizon";
    case Reason::kStoreError:
      return "store_error";
    case Reason::kDelimiterInUse:
      return "delimiter_in_use";
    case Reason::kMemoryLimit:
      return "memory_limit";
    case Reason::kReadOnly:
      return "read_only";
  }
  return "unknown";
}

}  // namespace deed

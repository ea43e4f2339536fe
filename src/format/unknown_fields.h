// Rejects the requests of a later build whose meaning this build would change by ignoring a field.
#pragma once

#include "deed/status.h"

namespace deed {

namespace pb {
class Request;
}  // namespace pb

// Fails with kInvalidArgument if `request` has an unknown body, or an unknown field anywhere in an
// operation or a shard request (S250). So a hint that a receiver may ignore belongs in pb::Request
// itself. A reserved field counts as known, since the parts of earlier formats may have it.
Status CheckRequestIsKnown(const pb::Request& request);

}  // namespace deed

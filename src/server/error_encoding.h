// The JSON form of errors, shared by the HTTP API and the command line.
#pragma once

#include "deed/status.h"
#include "deed/transaction.h"
#include "server/json.h"

namespace deed {

// Returns true if the request itself is wrong, so that repeating it cannot succeed.
bool IsRequestError(StatusCode code);

int GetHttpStatus(StatusCode code);
int GetHttpStatus(const Outcome& outcome);

// Returns {"error": code name, "message": ...}.
Json EncodeError(const Status& error);

// Returns kUnavailable if `json` names no known code.
Status DecodeError(const Json& json);

}  // namespace deed

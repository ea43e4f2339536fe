// The JSON form of a part's attributes. A value that is not UTF-8 is {"hex": "..."}.
#pragma once

#include <optional>

#include "deed/part.h"
#include "server/json.h"

namespace deed {

Json EncodeAttributes(const Attributes& attributes);

// Returns nullopt unless `object` is an object whose values all have one of the two forms.
std::optional<Attributes> DecodeAttributes(const Json& object);

}  // namespace deed

// The JSON form of a namespace's properties, in the HTTP API, in backups and in exports.
#pragma once

#include "deed/properties.h"
#include "server/field_reader.h"

namespace deed {

Json EncodePropertyFields(const NamespaceProperties& properties);

// `fields` keeps any error.
NamespaceProperties ReadPropertyFields(FieldReader& fields);

}  // namespace deed
